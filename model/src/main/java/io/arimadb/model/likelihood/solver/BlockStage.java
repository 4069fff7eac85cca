package io.arimadb.model.likelihood.solver;

import com.google.common.primitives.Ints;
import io.arimadb.model.likelihood.Range;
import io.arimadb.model.likelihood.VectorLoops;
import io.arimadb.model.likelihood.solver.StagePlan.Block;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/**
 * Consecutive rows of a segment, after its lag rows. The unknowns are their missing readings minus the fill, the latest first.
 *
 * @param startRows the row, counted from the block's first, of each element of the start state, descending
 */
record BlockStage(Block block, int[] startRows, RowSource rows, BlockSignals signals, Responses responses)
        implements Stage {
    @Override
    public StageShape getShape() {
        int stateSize = responses.model().getStateSize();
        return new StageShape(block.missingCount(), startRows.length, block.hasEndState() ? stateSize : 0, stateSize);
    }

    @Override
    public IntUnaryOperator findBandEnds() {
        int[] delays = Ints.concat(listMissingRows(), startRows);
        return variable -> BlockDesign.countColumnsReaching(responses, delays, block.missingCount(), delays[variable]);
    }

    @Override
    public Problem formulate(QuadraticForm form) {
        SolverModel model = responses.model();
        int rowCount = block.rowCount();
        int[] missingRows = listMissingRows();
        BlockDesign design =
                new BlockDesign(responses, rowCount, Ints.concat(missingRows, startRows), missingRows.length);
        design.writeProducts(form.matrix());

        double[] sequence = signals.copyArOutput(block);
        model.divideByMa(sequence, rowCount);
        double[] endOffset = new double[getShape().endSize()];
        for (int lag : model.ma().lags()) {
            for (int i = Math.max(0, lag - rowCount); i < Math.min(lag, endOffset.length); i++) {
                endOffset[endOffset.length - 1 - i] -= model.ma().weights()[lag] * sequence[rowCount + i - lag];
            }
        }
        model.divideByTransposedMa(sequence, rowCount);
        for (int i = 0; i < missingRows.length; i++) {
            form.vector()[i] = model.integratedAr().applyTransposed(sequence, missingRows[i]);
        }
        for (int i = 0; i < startRows.length; i++) {
            form.vector()[missingRows.length + i] = sequence[startRows[i]];
        }
        return new BlockProblem(this, missingRows, design, endOffset);
    }

    private int[] listMissingRows() {
        int[] missingRows = rows.listMissingOffsets(block.firstRow(), block.rowCount());
        Ints.reverse(missingRows);
        return missingRows;
    }

    private record BlockProblem(BlockStage stage, int[] missingRows, BlockDesign design, double[] endOffset)
            implements Problem {
        @Override
        public Matrix buildTransition() {
            return stage.block.hasEndState() ? design.buildTransition() : Matrix.createZero(0, 0);
        }

        @Override
        public double[] getEndOffset() {
            return endOffset;
        }

        @Override
        public void addSums(Solution solution, SolverSums sums) {
            sums.residualCount += stage.block.rowCount() - missingRows.length;
            addSse(solution.variables().mean(), solution.endScore(), sums);
            if (!sums.hasDeterminant) {
                return;
            }
            double[] byMa = sums.logDeterminantGradient.byMa;
            design.addProductAdjoints(solution.variables().covariance(), byMa);
            if (stage.block.hasEndState() && !solution.later().isZero()) {
                design.addTransitionAdjoints(solution.transitionAdjoint(), byMa);
            }
        }

        /** The variables minimize the SSE, so its gradient is that at constant variables. */
        private void addSse(double[] variables, double[] endScore, SolverSums sums) {
            SolverModel model = stage.responses.model();
            int rowCount = stage.block.rowCount();
            double[] residuals = stage.signals.copyArOutput(stage.block);
            LagFilter integratedAr = model.integratedAr();
            for (int i = 0; i < missingRows.length; i++) {
                for (int lag : integratedAr.lags()) {
                    residuals[missingRows[i] + lag] += integratedAr.weights()[lag] * variables[i];
                }
            }
            for (int i = 0; i < stage.startRows.length; i++) {
                residuals[stage.startRows[i]] += variables[missingRows.length + i];
            }
            model.divideByMa(residuals, rowCount);
            VectorLoops loops = new VectorLoops();
            sums.sse = sums.sse.add(loops.computeDot(residuals, 0, residuals, 0, rowCount));

            double[] scores = stage.signals.copyToScores(residuals);
            model.ma()
                    .addTransposedProduct(
                            new Range(scores, rowCount, endScore.length),
                            Range.of(endScore).copyReversed());
            model.divideByTransposedMa(scores, rowCount + model.getStateSize());
            FilterGradient gradient = sums.sseGradient;
            addCorrelations(gradient.byMa, -2, model.ma(), new Range(residuals, 0, rowCount), scores, lag -> lag);
            for (int i = 0; i < missingRows.length; i++) {
                for (int lag : integratedAr.lags()) {
                    gradient.byIntegratedAr[lag] += 2 * variables[i] * scores[missingRows[i] + lag];
                }
            }
            LagFilter ar = model.ar();
            addCorrelations(
                    gradient.byAr,
                    2,
                    ar,
                    new Range(scores, 0, rowCount),
                    stage.signals.getDifferences(),
                    lag -> ar.getDegree() - lag);
            if (model.hasMean()) {
                double scoreSum = sumRange(scores, 0, rowCount);
                for (int lag : ar.lags()) {
                    int firstRowWithLag = Math.clamp(lag - stage.signals.countArLagRows(), 0, rowCount);
                    gradient.byMean -= 2 * ar.weights()[lag] * (scoreSum - sumRange(scores, 0, firstRowWithLag));
                }
            }
        }

        /** For each positive lag of {@code filter}, adds a multiple of the product of {@code left} with {@code right} from that lag's index. */
        private static void addCorrelations(
                double[] byLag, double factor, LagFilter filter, Range left, double[] right, IntUnaryOperator toIndex) {
            int[] lags = Arrays.copyOfRange(filter.lags(), 1, filter.lags().length);
            double[][] rights = new double[lags.length][];
            Arrays.fill(rights, right);
            double[] dots = new VectorLoops()
                    .computeDots(
                            left.array(),
                            left.first(),
                            rights,
                            Arrays.stream(lags).map(toIndex).toArray(),
                            left.length());
            for (int i = 0; i < lags.length; i++) {
                byLag[lags[i]] += factor * dots[i];
            }
        }

        private static double sumRange(double[] values, int first, int end) {
            double sum = 0;
            for (int i = first; i < end; i++) {
                sum += values[i];
            }
            return sum;
        }
    }
}
