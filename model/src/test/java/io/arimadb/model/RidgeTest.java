package io.arimadb.model;

import static io.arimadb.model.FitAssertions.fitChunked;
import static io.arimadb.model.FitAssertions.fitSequential;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The difference of a step is one impulse, which all models with cancelling AR and MA roots fit equally well. */
class RidgeTest {
    @ParameterizedTest
    @ValueSource(strings = {"(1,1,1)", "(2,1,2)", "(2,1,5)", "(4,1,1)", "(5,1,3)", "(5,1,4)", "(4,2,4)"})
    void chunkedAndSequentialFitsEndAtOnePoint(String order) {
        double[] values = createStep(169, 192);
        FittedModel sequential = fitSequential(values, order);

        assertThat(sequential.sumOfSquares()).isCloseTo(1, within(1e-6));
        for (int chunkCount : new int[] {1, 10, 28}) {
            assertThat(fitChunked(values, order, FitOptions.DEFAULT, chunkCount).coefficients())
                    .containsExactly(sequential.coefficients(), within(1e-9));
        }
    }

    /** Most derivative signals are exactly zero at every chunk boundary. */
    @ParameterizedTest
    @ValueSource(ints = {100, 333, 500})
    void boundaryStatesOfZeroConverge(int stepIndex) {
        FittedModel model = fitChunked(createStep(stepIndex, 745), "(2,1,1)(1,0,1)[48]", FitOptions.DEFAULT, 47);

        assertThat(model.sumOfSquares()).isCloseTo(1, within(1e-6));
    }

    @Test
    void unneededCoefficientsAreZero() {
        assertThat(fitSequential(createStep(169, 192), "(1,1,1)").coefficients())
                .containsExactly(new double[2], within(1e-12));
    }

    private static double[] createStep(int stepIndex, int rowCount) {
        double[] values = new double[rowCount];
        Arrays.fill(values, stepIndex, rowCount, 1);
        return values;
    }
}
