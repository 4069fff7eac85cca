package io.arimadb.model.optimizer;

import static io.arimadb.model.FitAssertions.assertRelativelyClose;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.FitListener;
import io.arimadb.model.ModelSpec;
import io.arimadb.model.Order;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.Likelihood;
import io.arimadb.model.likelihood.LikelihoodSums;
import io.arimadb.model.optimizer.LikelihoodIteration.Outcome;
import io.arimadb.model.optimizer.LikelihoodIteration.Result;
import java.util.Arrays;
import org.apache.commons.numbers.core.DD;
import org.junit.jupiter.api.Test;

/** Runs on a quadratic sum of squares of 100 rows in two AR coefficients, whose minimum is known. */
class LikelihoodIterationTest {
    private static final int ROW_COUNT = 100;
    private static final ParameterTransform TRANSFORM =
            ParameterTransform.create(ModelSpec.of(Order.of(2, 0, 0)), 0, 1, ROW_COUNT);

    /** The second coefficient is 1e-3 standard errors from 0, so that an error of 1e-8 standard errors is 1e-5 of it. */
    private static final double[] MINIMUM = {0.5, 1e-4};

    @Test
    void boundaryMismatchThatCouldMoveASmallCoefficientRaisesThePrecision() {
        Result result = maximize(1e-8);

        assertThat(result.outcome()).isEqualTo(Outcome.MAXIMUM);
        assertThat(result.precision()).isEqualTo(Precision.COMPENSATED);
        assertRelativelyClose("coefficients", result.coefficients(), MINIMUM, 1e-7);
    }

    @Test
    void harmlessMismatchStaysInDoubles() {
        Result result = maximize(1e-12);

        assertThat(result.outcome()).isEqualTo(Outcome.MAXIMUM);
        assertThat(result.precision()).isEqualTo(Precision.DOUBLE);
        assertRelativelyClose("coefficients", result.coefficients(), MINIMUM, 1e-7);
    }

    @Test
    void aRunThatFailsInDoublesContinuesInTheRecoveryPrecision() {
        Likelihood likelihood = (candidates, precision) -> candidates.stream()
                .map(coefficients -> precision == Precision.DOUBLE
                        ? LikelihoodSums.createRejected(coefficients.length)
                        : evaluate(coefficients, precision, 0))
                .toList();

        Result result = new LikelihoodIteration(
                        _ -> likelihood, TRANSFORM, Precision.DOUBLE, Precision.COMPENSATED, false, FitListener.NONE)
                .maximize(new double[2], null, false);

        assertThat(result.outcome()).isEqualTo(Outcome.MAXIMUM);
        assertRelativelyClose("coefficients", result.coefficients(), MINIMUM, 1e-7);
    }

    /** In doubles, the evaluations put the minimum {@code mismatch} standard errors too high. */
    private static Result maximize(double mismatch) {
        Likelihood likelihood = (candidates, precision) -> candidates.stream()
                .map(coefficients -> evaluate(coefficients, precision, precision == Precision.DOUBLE ? mismatch : 0))
                .toList();
        return new LikelihoodIteration(
                        _ -> likelihood,
                        TRANSFORM,
                        Precision.COMPENSATED,
                        Precision.COMPENSATED,
                        false,
                        FitListener.NONE)
                .maximize(new double[2], null, false);
    }

    private static LikelihoodSums evaluate(DD[] coefficients, Precision precision, double mismatch) {
        DD[] errors = new DD[coefficients.length];
        Arrays.setAll(errors, i -> coefficients[i].subtract(MINIMUM[i]).subtract(mismatch / Math.sqrt(ROW_COUNT)));
        return new LikelihoodSums(
                DoubleDoubles.computeDot(errors, errors).add(1),
                DD.ZERO,
                ROW_COUNT,
                DoubleDoubles.scaleVector(errors, DD.of(2)),
                DoubleDoubles.createZeros(errors.length),
                mismatch,
                precision,
                0);
    }
}
