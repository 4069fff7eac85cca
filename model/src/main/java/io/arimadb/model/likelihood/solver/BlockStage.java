package io.arimadb.model.likelihood.solver;

import com.google.common.primitives.Ints;
import io.arimadb.model.likelihood.Range;
import io.arimadb.model.likelihood.VectorLoops;
import io.arimadb.model.likelihood.solver.StagePlan.Block;
import java.util.Arrays;

/**
 * Consecutive rows of a segment, after its lag rows. The unknowns are their missing readings minus the fill, the latest first.
 *
 * @param startRows the row, counted from the block's first, of each element of the start state, descending
 */
record BlockStage(Block block, int[] startRows, RowSource rows, Responses responses) implements Stage {
    @Override
    public StageShape getShape() {
        int stateSize = responses.model().getStateSize();
        return new StageShape(block.missingCount(), startRows.length, block.hasEndState() ? stateSize : 0, stateSize);
    }

    @Override
    public Problem formulate(QuadraticForm form) {
        SolverModel model = responses.model();
        int rowCount = block.rowCount();
        int[] missingRows = rows.listMissingOffsets(block.firstRow(), rowCount);
        Ints.reverse(missingRows);
        BlockDesign design =
                new BlockDesign(responses, rowCount, Ints.concat(missingRows, startRows), missingRows.length);
        design.writeProducts(form.matrix());

        double[] sequence = applyAr(readDifferences());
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

    /** Returns how many differenced rows precede the block in its segment, up to the AR lag. */
    private int countArLagRows() {
        SolverModel model = responses.model();
        long firstDifferencedRow = block.segmentStart() + model.order().getDifferencingLag();
        return (int) Math.min(model.ar().getDegree(), block.firstRow() - firstDifferencedRow);
    }

    /** Returns the differenced, centered rows from the AR lag before the block. Those before the segment are 0. */
    private double[] readDifferences() {
        SolverModel model = responses.model();
        int arLagRowCount = countArLagRows();
        int lagRowCount = arLagRowCount + model.order().getDifferencingLag();
        int count = lagRowCount + block.rowCount();
        double[] values = rows.copyValues(block.firstRow() - lagRowCount, count);
        for (int period : model.order().listDifferencePeriods()) {
            count -= period;
            for (int i = 0; i < count; i++) {
                values[i] = values[i + period] - values[i];
            }
        }
        int firstIndex = model.ar().getDegree() - arLagRowCount;
        double[] differences = new double[firstIndex + count];
        double mean = model.mean();
        for (int i = 0; i < count; i++) {
            differences[firstIndex + i] = values[i] - mean;
        }
        return differences;
    }

    /** The result has room for a state after the block. */
    private double[] applyAr(double[] differences) {
        SolverModel model = responses.model();
        return model.ar()
                .multiply(
                        differences, model.ar().getDegree(), block.rowCount(), block.rowCount() + model.getStateSize());
    }

    private record BlockProblem(BlockStage stage, int[] missingRows, BlockDesign design, double[] endOffset)
            implements Problem {
        @Override
        public int getBandEnd(int variable) {
            return design.getBandEnd(variable);
        }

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
            double[] byMa = sums.logDeterminantGradient.byMa;
            design.addProductAdjoints(solution.variables().covariance(), byMa);
            if (stage.block.hasEndState()) {
                design.addTransitionAdjoints(solution.transitionAdjoint(), byMa);
            }
        }

        /** The variables minimize the SSE, so its gradient is that at constant variables. */
        private void addSse(double[] variables, double[] endScore, SolverSums sums) {
            SolverModel model = stage.responses.model();
            int rowCount = stage.block.rowCount();
            double[] differences = stage.readDifferences();
            double[] residuals = stage.applyAr(differences);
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

            double[] scores = residuals.clone();
            Arrays.fill(scores, rowCount, scores.length, 0);
            model.ma()
                    .addTransposedProduct(
                            new Range(scores, rowCount, endScore.length),
                            Range.of(endScore).copyReversed());
            model.divideByTransposedMa(scores, scores.length);
            FilterGradient gradient = sums.sseGradient;
            for (int lag : model.ma().lags()) {
                gradient.byMa[lag] -= 2 * loops.computeDot(residuals, 0, scores, lag, rowCount);
            }
            for (int i = 0; i < missingRows.length; i++) {
                for (int lag : integratedAr.lags()) {
                    gradient.byIntegratedAr[lag] += 2 * variables[i] * scores[missingRows[i] + lag];
                }
            }
            LagFilter ar = model.ar();
            double scoreSum = sumRange(scores, 0, rowCount);
            for (int lag : ar.lags()) {
                gradient.byAr[lag] += 2 * loops.computeDot(scores, 0, differences, ar.getDegree() - lag, rowCount);
                int firstRowWithLag = Math.clamp(lag - stage.countArLagRows(), 0, rowCount);
                gradient.byMean -= 2 * ar.weights()[lag] * (scoreSum - sumRange(scores, 0, firstRowWithLag));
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
