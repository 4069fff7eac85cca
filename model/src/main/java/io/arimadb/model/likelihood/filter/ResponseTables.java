package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.likelihood.filter.PaddedMatrices.WIDTH;
import static io.arimadb.model.likelihood.filter.PaddedMatrices.ZERO;
import static io.arimadb.model.likelihood.filter.ResidualBasis.CORE_SIZE;
import static java.lang.Math.fma;

import java.util.Arrays;

/** The constants of a {@link ResidualBasis} after each number of readings. They end where they have decayed. Not thread-safe. */
final class ResponseTables {
    /** The index in an entry of {@link #jumps} after the power. */
    static final int CROSS_OFFSET = CORE_SIZE * CORE_SIZE;

    static final int JUMP_STRIDE = CROSS_OFFSET + CORE_SIZE;

    /** Balances the length of the table against the jumps that have no missing row. */
    private static final int JUMPS_PER_BLOCK = 4;

    final ResidualBasis basis;
    final BasisDerivatives derivatives = new BasisDerivatives();

    /** Row {@code L} is {@code A^L h}. It has as many rows as {@link #crosses}. */
    final double[] impulses;

    /** Row {@code L} is {@code A'^L cross}. */
    final double[] crosses;

    /** For each length {@code L}, the core of {@code A^L} row by row, and that of {@code A'^(L-1) cross}. */
    final double[] jumps;

    /** The derivatives of the log determinant by {@link #jumps}, over -2. */
    final double[] byJumps;

    private final double[] coreTransition = new double[CROSS_OFFSET];
    /** The entries before the last, which is 0. */
    private final int jumpCount;

    private final Power[] powersByLength;

    /** A power of {@code A}. */
    record Power(double[] matrix, double[] transposed) {}

    /** @param blockLength a multiple of {@link PaddedMatrices#WIDTH} that no piece exceeds */
    ResponseTables(ResidualBasis basis, int blockLength) {
        this.basis = basis;
        powersByLength = new Power[blockLength + 1];
        Power single = getPower(1);
        impulses = tabulateResponse(
                basis.impulse, single.transposed, getPower(WIDTH).transposed, basis.getDecayLength(blockLength));
        crosses =
                tabulateResponse(basis.cross, single.matrix, getPower(WIDTH).matrix, basis.getDecayLength(blockLength));
        jumpCount = basis.getDecayLength(blockLength / JUMPS_PER_BLOCK) + 1;
        jumps = new double[(jumpCount + 1) * JUMP_STRIDE];
        byJumps = new double[jumps.length];
        for (int i = 0; i < CORE_SIZE; i++) {
            jumps[i * CORE_SIZE + i] = 1;
            System.arraycopy(
                    basis.step,
                    (basis.lagCount + i) * WIDTH + basis.lagCount,
                    coreTransition,
                    i * CORE_SIZE,
                    CORE_SIZE);
        }
        for (int length = 1; length < jumpCount; length++) {
            computeJump(length);
        }
    }

    /** Any jump is allowed if the table ends with negligible entries. */
    static int getMaxJumpLength(ResidualBasis basis, int blockLength) {
        return basis.getDecayLength(blockLength) <= blockLength / JUMPS_PER_BLOCK
                ? Integer.MAX_VALUE / 2
                : blockLength / JUMPS_PER_BLOCK;
    }

    static long estimateDoubleCount(int blockLength, int distinctLengthCount) {
        return (2L * WIDTH + JUMP_STRIDE + 1) * (blockLength + 4) + 3L * WIDTH * WIDTH * distinctLengthCount;
    }

    int getJumpIndex(int length) {
        return Math.min(length, jumpCount) * JUMP_STRIDE;
    }

    Power getPower(int length) {
        if (powersByLength[length] == null) {
            double[] matrix = basis.computePower(length);
            powersByLength[length] = new Power(matrix, PaddedMatrices.transpose(matrix));
        }
        return powersByLength[length];
    }

    /** Adds the accumulated derivatives to {@code gradient}. It consumes them. */
    void addGradient(WeightGradient gradient) {
        int lastRowIndex = (basis.size - 1) * WIDTH + basis.lagCount;
        double[] byCross = new double[WIDTH];
        double[] byLaterCross = new double[WIDTH];
        for (int length = jumpCount - 1; length > 0; length--) {
            int entry = length * JUMP_STRIDE;
            double lastCross = crosses[(length - 1) * WIDTH + basis.size - 1];
            PaddedMatrices.multiplyAdd(byLaterCross, 1, basis.transposedStep, ZERO, byCross);
            for (int j = 0; j < CORE_SIZE; j++) {
                double byPower = multiplyElements(
                        byJumps, entry + 2 * CORE_SIZE, 1, jumps, entry - JUMP_STRIDE + j * CORE_SIZE, 1);
                derivatives.byStep[lastRowIndex + j] += fma(lastCross, byLaterCross[basis.lagCount + j], byPower);
                byCross[basis.lagCount + j] += byJumps[entry + CROSS_OFFSET + j];
                for (int i = 0; i < CORE_SIZE; i++) {
                    byJumps[entry - JUMP_STRIDE + i * CORE_SIZE + j] +=
                            multiplyElements(coreTransition, i, CORE_SIZE, byJumps, entry + j, CORE_SIZE);
                }
            }
            System.arraycopy(byCross, 0, byLaterCross, 0, WIDTH);
        }
        PaddedMatrices.addMultiple(derivatives.byCross, 0, 1, byCross, 0);
        basis.addGradient(derivatives, gradient);
    }

    private void computeJump(int length) {
        int entry = length * JUMP_STRIDE;
        for (int i = 0; i < CORE_SIZE; i++) {
            jumps[entry + CROSS_OFFSET + i] = crosses[(length - 1) * WIDTH + basis.lagCount + i];
            for (int j = 0; j < CORE_SIZE; j++) {
                jumps[entry + i * CORE_SIZE + j] =
                        multiplyElements(coreTransition, i * CORE_SIZE, 1, jumps, entry - JUMP_STRIDE + j, CORE_SIZE);
            }
        }
    }

    private static double multiplyElements(
            double[] left, int leftIndex, int leftStride, double[] right, int rightIndex, int rightStride) {
        return fma(
                left[leftIndex],
                right[rightIndex],
                fma(
                        left[leftIndex + leftStride],
                        right[rightIndex + rightStride],
                        left[leftIndex + 2 * leftStride] * right[rightIndex + 2 * rightStride]));
    }

    /** Returns {@code first} times each power of {@code step}. {@code tileStep} is the power {@link PaddedMatrices#WIDTH}. */
    private static double[] tabulateResponse(double[] first, double[] step, double[] tileStep, int rowCount) {
        double[] table = new double[rowCount * WIDTH];
        double[] row = first;
        for (int index = 0; index < WIDTH * WIDTH; index += WIDTH) {
            System.arraycopy(row, 0, table, index, WIDTH);
            row = PaddedMatrices.multiplyVector(row, step, ZERO);
        }
        double[] tile = Arrays.copyOf(table, WIDTH * WIDTH);
        double[] next = new double[tile.length];
        for (int index = tile.length; index < table.length; index += tile.length) {
            PaddedMatrices.multiplyAdd(tile, WIDTH, tileStep, ZERO, next);
            System.arraycopy(next, 0, tile, 0, tile.length);
            System.arraycopy(tile, 0, table, index, tile.length);
        }
        return table;
    }
}
