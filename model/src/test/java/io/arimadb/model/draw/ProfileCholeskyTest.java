package io.arimadb.model.draw;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProfileCholeskyTest {
    /** The products of the weights of a second difference, and of a polynomial without a unit root. */
    private static final double[][] DIAGONALS = {{6, -4, 1}, {1.38, -0.71, 0.4, -0.2}, {2}};

    @ParameterizedTest
    @CsvSource({"1", "2", "3", "48", "300"})
    void theSchurAlgorithmGivesTheCholeskyFactor(int rowCount) {
        for (double[] diagonals : DIAGONALS) {
            int[] firstColumns = IntStream.range(0, rowCount)
                    .map(row -> Math.max(0, row - diagonals.length + 1))
                    .toArray();
            ProfileCholesky general = new ProfileCholesky(firstColumns);
            for (int row = 0; row < rowCount; row++) {
                for (int column = firstColumns[row]; column <= row; column++) {
                    general.addEntry(row, column, diagonals[row - column]);
                }
            }
            general.factorize();
            double[] expected = new SplittableRandom(1).doubles(rowCount, -1, 1).toArray();
            double[] solution = expected.clone();
            general.solveLower(expected);
            ProfileCholesky toeplitz = new ProfileCholesky(firstColumns);

            toeplitz.factorizeToeplitz(0, rowCount, diagonals);

            toeplitz.solveLower(solution);
            assertThat(solution).containsExactly(expected, within(1e-4));
        }
    }
}
