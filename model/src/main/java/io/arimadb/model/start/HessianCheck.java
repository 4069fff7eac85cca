package io.arimadb.model.start;

import io.arimadb.model.optimizer.Quadratic;
import io.arimadb.model.optimizer.RowIteration.HessianSource;
import io.arimadb.model.optimizer.StandardErrors;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Rejects the Hessians of {@code source} whose rounding errors would show in the standard errors. It measures those errors by
 * evaluating again at adjacent doubles, since the condition number alone does not predict them (journal/summary-hessian-check.md).
 */
record HessianCheck(HessianSource source) implements HessianSource {
    /** Below this condition number, rounding errors changed no standard error by more than about 1e-5. */
    private static final double MIN_CHECKED_CONDITION_NUMBER = 1e5;

    /** The limit of a standard error's relative error is 1e-3, and two samples can underestimate it. */
    private static final double MAX_RELATIVE_DIFFERENCE = 2e-5;

    private static final int SAMPLE_COUNT = 2;

    @Override
    public @Nullable Quadratic findExpansion(double[] coefficients) {
        Quadratic expansion = source.findExpansion(coefficients);
        if (expansion == null) {
            return null;
        }
        double[] standardErrors = StandardErrors.compute(expansion, 1);
        // The condition number is NaN unless the Hessian is positive definite, and then only an indefinite sample
        // matches.
        boolean isAccurate = computeConditionNumber(expansion, standardErrors) < MIN_CHECKED_CONDITION_NUMBER
                || IntStream.range(0, SAMPLE_COUNT)
                        .allMatch(parity -> matchesAt(perturbCoefficients(coefficients, parity), standardErrors));
        return isAccurate ? expansion : null;
    }

    /** Returns the sum of the variance inflation factors, given the {@code standardErrors} for a row count of 1. */
    private static double computeConditionNumber(Quadratic expansion, double[] standardErrors) {
        return IntStream.range(0, standardErrors.length)
                        .mapToDouble(i -> standardErrors[i] * standardErrors[i] * expansion.preciseHessian()[i][i].hi())
                        .sum()
                / (2 * expansion.value());
    }

    /** Increases the coefficients whose index has {@code parity} by one ulp, and decreases the others. */
    private static double[] perturbCoefficients(double[] coefficients, int parity) {
        double[] perturbed = new double[coefficients.length];
        Arrays.setAll(perturbed, i -> coefficients[i] + (i % 2 == parity ? 1 : -1) * Math.ulp(coefficients[i]));
        return perturbed;
    }

    private boolean matchesAt(double[] coefficients, double[] expectedStandardErrors) {
        Quadratic sample = source.findExpansion(coefficients);
        if (sample == null) {
            return false;
        }
        double[] standardErrors = StandardErrors.compute(sample, 1);
        return IntStream.range(0, standardErrors.length)
                .allMatch(i -> Double.compare(standardErrors[i], expectedStandardErrors[i]) == 0
                        || Math.abs(standardErrors[i] / expectedStandardErrors[i] - 1) <= MAX_RELATIVE_DIFFERENCE);
    }
}
