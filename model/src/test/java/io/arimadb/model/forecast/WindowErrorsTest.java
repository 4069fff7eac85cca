package io.arimadb.model.forecast;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WindowErrorsTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest
    @ValueSource(ints = {17, 24, 31, 257})
    void errorsAndSquaresHaveTheBitsOfTheirDefinitions(int readingCount) {
        double[] residuals = random.doubles(readingCount, -1, 1).toArray();
        double[] responses = random.doubles(16, -1, 1).toArray();
        WindowErrors errors = new WindowErrors(residuals, responses);
        double[] expectedErrors = new double[readingCount];
        double[] expectedSquares = new double[readingCount];
        int step = 0;
        for (int addedCount : new int[] {1, 1, 2, 4, 4, 4}) {
            double[] weights = random.doubles(addedCount).toArray();
            for (double weight : weights) {
                step++;
                for (int index = step - 1; index < readingCount; index++) {
                    expectedErrors[index] += responses[step - 1] * residuals[index - step + 1];
                    expectedSquares[index] += weight * expectedErrors[index] * expectedErrors[index];
                    assertThat(errors.computeError(index, step)).isEqualTo(expectedErrors[index]);
                }
            }
            errors.extendErrors(weights);
            for (int index = step - 1; index < readingCount; index++) {
                assertThat(errors.getSquares()[index]).isEqualTo(expectedSquares[index]);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 8, 18})
    void shiftedValuesAreAddedFromTheShiftOn(int shift) {
        double[] values = random.doubles(19).toArray();
        double[] sums = random.doubles(19).toArray();
        double[] expectedSums = sums.clone();
        for (int index = shift; index < sums.length; index++) {
            expectedSums[index] += 0.3 * values[index - shift];
        }

        WindowErrors.addShifted(sums, values, shift, 0.3);

        assertThat(sums).containsExactly(expectedSums);
    }
}
