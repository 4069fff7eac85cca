package io.arimadb.benchmarks.survey;

import com.google.common.primitives.Doubles;
import io.arimadb.common.ArimadbException;
import io.arimadb.model.FittedModel;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The end of a fit. Exactly one component is null. */
record FitOutcome(@Nullable FittedModel model, @Nullable ArimadbException failure) {
    static FitOutcome of(Supplier<FittedModel> fit) {
        try {
            return new FitOutcome(fit.get(), null);
        } catch (ArimadbException e) {
            return new FitOutcome(null, e);
        }
    }

    /** Returns the coefficients of the order, the mean, those of the regressors, and the log-likelihood. */
    static double[] listEstimates(FittedModel model) {
        return Doubles.concat(
                model.coefficients(), model.regression().coefficients(), new double[] {model.getLogLikelihood()});
    }

    static double[] listStandardErrors(FittedModel model) {
        return Doubles.concat(model.standardErrors(), model.regression().standardErrors());
    }

    /** Returns the largest relative difference. It is NaN if only one value of a pair is. */
    static double computeError(double[] actual, double[] expected) {
        double error = 0;
        for (int i = 0; i < expected.length; i++) {
            boolean isEqual = actual[i] == expected[i] || Double.compare(actual[i], expected[i]) == 0;
            error = Math.max(error, isEqual ? 0 : Math.abs(actual[i] / expected[i] - 1));
        }
        return error;
    }

    String describe() {
        return model == null
                ? String.valueOf(failure)
                : "%s with SSE %s after %d steps"
                        .formatted(Arrays.toString(listEstimates(model)), model.sumOfSquares(), model.iterationCount());
    }
}
