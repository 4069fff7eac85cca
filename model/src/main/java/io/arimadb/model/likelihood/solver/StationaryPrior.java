package io.arimadb.model.likelihood.solver;

import com.google.common.base.Suppliers;
import java.util.function.Supplier;

/** The precision matrix of a {@link StartStage}'s presample. The segments of one evaluation share its determinant. */
final class StationaryPrior {
    private final SolverModel model;
    private final Supplier<Factorization> factorization = Suppliers.memoize(this::factorPrecision);

    private record Factorization(double logDeterminant, RoundingErrors errors, Matrix inverse) {}

    StationaryPrior(SolverModel model) {
        this.model = model;
    }

    void addPrecision(Matrix target) {
        double[] ar = model.ar().weights();
        forEachTerm(
                target.rowCount(),
                (row, column, sign, arLag, otherLag) -> target.add(row, column, sign * ar[arLag] * ar[otherLag]));
    }

    void addPrecisionAdjoints(Matrix inverse, int factor, FilterGradient gradient) {
        double[] ar = model.ar().weights();
        forEachTerm(
                inverse.rowCount(),
                (row, column, sign, arLag, otherLag) ->
                        gradient.byAr[arLag] += 2 * factor * sign * ar[otherLag] * inverse.get(row, column));
    }

    /** The precision matrices of all presamples of at least the AR lag have one determinant. A non-stationary model has none. */
    void subtractDeterminant(SolverSums sums) {
        Factorization factors = factorization.get();
        sums.addPivots(-factors.logDeterminant, factors.errors);
        addPrecisionAdjoints(factors.inverse, -1, sums.logDeterminantGradient);
    }

    /** The other polynomial is the AR one too. {@code size} is 0 or at least the AR lag. */
    void forEachTerm(int size, TermConsumer consumer) {
        if (size == 0) {
            return;
        }
        for (int arLag : model.ar().lags()) {
            for (int otherLag : model.ar().lags()) {
                for (int shift = 0; shift + Math.max(arLag, otherLag) < size; shift++) {
                    consumer.accept(shift + arLag, shift + otherLag, 1, arLag, otherLag);
                }
                for (int shift = 0; shift < Math.min(arLag, otherLag); shift++) {
                    consumer.accept(shift + size - arLag, shift + size - otherLag, -1, arLag, otherLag);
                }
            }
        }
    }

    private Factorization factorPrecision() {
        int size = model.ar().getDegree();
        QuadraticForm prior = QuadraticForm.createZero(size);
        addPrecision(prior.matrix());
        MatrixMultiplier multiplier = new MatrixMultiplier();
        PartialCholesky cholesky = new PartialCholesky(prior, size, _ -> size, multiplier);
        Estimate inverse = Estimate.createZero(size);
        cholesky.extendCovariance(Estimate.EMPTY.covariance(), inverse.covariance(), multiplier);
        return new Factorization(
                cholesky.computeLogDeterminant(), cholesky.estimateErrors(inverse), inverse.covariance());
    }
}
