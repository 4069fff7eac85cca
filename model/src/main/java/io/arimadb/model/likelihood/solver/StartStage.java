package io.arimadb.model.likelihood.solver;

import static io.arimadb.model.likelihood.LikelihoodSpec.LAG_VARIANCE;

import io.arimadb.model.LagPolynomials;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.likelihood.solver.StagePlan.Start;
import java.util.Arrays;

/**
 * The lag rows of a segment, which give its first state. The unknowns are its missing lags that have a prior variance, minus their
 * straight line, and then the presample of a stationary start.
 *
 * <p>The presample is that of the autoregression {@code v} with {@code ar(B) v = e} and {@code x = ma(B) v}, newest value first. The
 * state is the Bezout matrix of the two polynomials times the presample, whose precision matrix is given by the Gohberg-Semencul
 * formula. Both are sums of products of two weights, so no Lyapunov equation is solved.
 */
final class StartStage implements Stage, Stage.Problem {
    private final SolverModel model;
    private final StationaryPrior prior;
    private final Start start;
    private final int uncertainLagCount;
    private final int presampleLength;

    /** The row of each element of the end state, descending. Without a presample, it has only those that the missing lags affect. */
    private final int[] endRows;

    /** The inverse of {@link #endRows}. */
    private final int[] endIndexes;

    /** The result of {@link #addLevelSquares}. */
    private double addedLogDeterminant;

    StartStage(SolverModel model, StationaryPrior prior, Start start) {
        this.prior = prior;
        this.model = model;
        this.start = start;
        uncertainLagCount = start.countUncertainLags(model.order());
        presampleLength = start.getPresampleLength(model.order());
        boolean[] isAffected = new boolean[model.getStateSize()];
        forEachLagTerm((row, _, _, _, _) -> isAffected[row] = true);
        endRows = Arrays.stream(model.listStateRows())
                .filter(row -> presampleLength > 0 || isAffected[row])
                .toArray();
        endIndexes = new int[isAffected.length];
        for (int index = 0; index < endRows.length; index++) {
            endIndexes[endRows[index]] = index;
        }
    }

    int[] getEndRows() {
        return endRows;
    }

    @Override
    public StageShape getShape() {
        return new StageShape(getUnknownCount(), 0, endRows.length, model.getStateSize());
    }

    @Override
    public Problem formulate(QuadraticForm form) {
        for (int i = 0; i < uncertainLagCount; i++) {
            form.matrix().set(i, i, 1 / LAG_VARIANCE);
        }
        addedLogDeterminant = start.unobservedPhases().phases().isEmpty() ? 0 : addLevelSquares(form.matrix());
        prior.addPrecision(form.matrix().sliceSquare(uncertainLagCount, getUnknownCount()));
        return this;
    }

    @Override
    public Matrix buildTransition() {
        Matrix transition = Matrix.createZero(endRows.length, getUnknownCount());
        transition
                .slice(0, endRows.length, 0, uncertainLagCount)
                .copyFrom(buildLagEffects().slice(0, endRows.length, 0, uncertainLagCount));
        double[] ar = model.ar().weights();
        double[] ma = model.ma().weights();
        forEachPresampleTerm((row, column, sign, arLag, maLag) ->
                transition.add(endIndexes[row], column, sign * ar[arLag] * ma[maLag]));
        return transition;
    }

    @Override
    public double[] getEndOffset() {
        double[] offset = new double[endRows.length];
        buildLagEffects().addProductTo(offset, start.lineOffsets());
        return offset;
    }

    @Override
    public void addSums(Solution solution, SolverSums sums) {
        sums.residualCount -= uncertainLagCount;
        sums.logDeterminant = sums.logDeterminant.subtract(addedLogDeterminant);
        double[] unknowns = solution.variables().mean();
        double[] lagOffsets = start.lineOffsets().clone();
        for (int i = 0; i < uncertainLagCount; i++) {
            sums.sse = sums.sse.add(unknowns[i] * unknowns[i] / LAG_VARIANCE);
            lagOffsets[i] += unknowns[i];
        }
        double[] ar = model.ar().weights();
        double[] ma = model.ma().weights();
        double[] differencing = LagPolynomials.expandDifferencing(model.order());
        double[] score = solution.endScore();
        Matrix adjoint = solution.transitionAdjoint();
        FilterGradient bySse = sums.sseGradient;
        FilterGradient byDeterminant = sums.logDeterminantGradient;
        forEachLagTerm((row, column, _, arLag, differencingLag) -> {
            double weight = 2 * differencing[differencingLag];
            bySse.byAr[arLag] += weight * score[endIndexes[row]] * lagOffsets[column];
            byDeterminant.byAr[arLag] += column < uncertainLagCount ? weight * adjoint.get(endIndexes[row], column) : 0;
        });
        forEachPresampleTerm((row, column, sign, arLag, maLag) -> {
            double sseTerm = 2 * sign * score[endIndexes[row]] * unknowns[column];
            double determinantTerm = 2 * sign * adjoint.get(endIndexes[row], column);
            bySse.byAr[arLag] += sseTerm * ma[maLag];
            bySse.byMa[maLag] += sseTerm * ar[arLag];
            byDeterminant.byAr[arLag] += determinantTerm * ma[maLag];
            byDeterminant.byMa[maLag] += determinantTerm * ar[arLag];
        });
        double[] presample = Arrays.copyOfRange(unknowns, uncertainLagCount, unknowns.length);
        prior.forEachTerm(presampleLength, (row, column, sign, arLag, otherLag) -> {
            double term = sign * presample[row] * presample[column] * ar[otherLag];
            sums.sse = sums.sse.add(term * ar[arLag]);
            bySse.byAr[arLag] += 2 * term;
        });
        prior.addPrecisionAdjoints(
                solution.variables().covariance().sliceSquare(uncertainLagCount, unknowns.length), 1, byDeterminant);
        if (presampleLength > 0) {
            prior.subtractDeterminant(sums);
        }
    }

    /**
     * Adds the square of each level of the {@link UnobservedPhases} to {@code matrix}. It is 0 at the minimum. Returns what it adds to the log
     * determinant, which depends on no coefficient, since no residual depends on a level.
     */
    private double addLevelSquares(Matrix matrix) {
        UnobservedPhases phases = start.unobservedPhases();
        int lagCount = new LikelihoodSpec(model.order(), start.isStationary()).getLagRowCount(true);
        QuadraticForm ratio = QuadraticForm.createZero(uncertainLagCount);
        for (int i = 0; i < uncertainLagCount; i++) {
            ratio.matrix().set(i, i, 1);
        }
        for (double[] sequence : phases.listSequences(phases.firstRow(), lagCount)) {
            for (int i = 0; i < uncertainLagCount; i++) {
                double weight = sequence[lagCount - start.missingLags()[i]];
                for (int j = 0; j < uncertainLagCount && weight != 0; j++) {
                    double product = weight * sequence[lagCount - start.missingLags()[j]];
                    matrix.add(i, j, product);
                    ratio.matrix().add(i, j, product * LAG_VARIANCE);
                }
            }
        }
        return new PartialCholesky(ratio, uncertainLagCount, _ -> uncertainLagCount, new MatrixMultiplier())
                .computeLogDeterminant();
    }

    private int getUnknownCount() {
        return uncertainLagCount + presampleLength;
    }

    /** Returns the derivative of the state by the missing lags. */
    private Matrix buildLagEffects() {
        Matrix effects = Matrix.createZero(endRows.length, start.missingLags().length);
        double[] ar = model.ar().weights();
        double[] differencing = LagPolynomials.expandDifferencing(model.order());
        forEachLagTerm((row, column, _, arLag, differencingLag) ->
                effects.add(endIndexes[row], column, ar[arLag] * differencing[differencingLag]));
        return effects;
    }

    /** The other polynomial is the differencing. A missing lag does not change a stationary start's presample. */
    private void forEachLagTerm(TermConsumer consumer) {
        double[] differencing = LagPolynomials.expandDifferencing(model.order());
        int[] missingLags = start.missingLags();
        for (int column = 0; column < missingLags.length; column++) {
            for (int lag = start.isStationary() ? missingLags[column] : 0; lag < differencing.length; lag++) {
                if (differencing[lag] != 0) {
                    for (int arLag : model.ar().lags()) {
                        if (arLag + lag >= missingLags[column]) {
                            consumer.accept(arLag + lag - missingLags[column], column, 1, arLag, lag);
                        }
                    }
                }
            }
        }
    }

    /** The other polynomial is the MA one, and the columns are those of the unknowns. */
    private void forEachPresampleTerm(TermConsumer consumer) {
        if (presampleLength == 0) {
            return;
        }
        for (int arLag : model.ar().lags()) {
            for (int maLag : model.ma().lags()) {
                for (int row = Math.min(arLag, maLag); row < Math.max(arLag, maLag); row++) {
                    int column = uncertainLagCount + arLag + maLag - row - 1;
                    consumer.accept(row, column, arLag > maLag ? 1 : -1, arLag, maLag);
                }
            }
        }
    }
}
