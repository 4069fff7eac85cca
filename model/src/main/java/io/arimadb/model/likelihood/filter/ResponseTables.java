package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.likelihood.filter.CoreMatrices.computeDot;
import static io.arimadb.model.likelihood.filter.PaddedMatrices.WIDTH;
import static io.arimadb.model.likelihood.filter.PaddedMatrices.ZERO;
import static io.arimadb.model.likelihood.filter.ResidualBasis.CORE_SIZE;
import static java.lang.Math.fma;

import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.likelihood.filter.SolverBuffers.Buffer;
import java.util.Arrays;

/** The constants of a {@link ResidualBasis} after each number of readings. They end where they have decayed. Not thread-safe. */
final class ResponseTables {
    /** The index in an entry of {@link #jumps} after the power. */
    static final int CROSS_OFFSET = CORE_SIZE * CORE_SIZE;

    static final int JUMP_STRIDE = CROSS_OFFSET + CORE_SIZE;

    /** Balances the length of the table against the jumps that have no missing row. */
    private static final int JUMPS_PER_BLOCK = 4;

    /** With a shorter decay, the error that {@link #removeDrift} removes is below that of the sweeps. */
    private static final int MIN_DRIFT_DECAY_LENGTH = 1 << 17;

    final ResidualBasis basis;
    final BasisDerivatives derivatives = new BasisDerivatives();

    /** The rows of {@link #impulses} and {@link #crosses}. Later ones count as 0. */
    final int responseLength;

    /** Row {@code L} is {@code A^L h}. */
    final double[] impulses;

    /** Row {@code L} is {@code A'^L cross}. */
    final double[] crosses;

    /** For each length {@code L}, the core of {@code A^L} row by row, and that of {@code A'^(L-1) cross}. */
    final double[] jumps;

    /** The derivatives of the log determinant by {@link #jumps}, over -2. */
    final double[] byJumps;

    /** The entries before the last, which is 0. */
    private final int jumpCount;

    /** @param blockLength a multiple of {@link PaddedMatrices#WIDTH} that no piece exceeds */
    ResponseTables(ResidualBasis basis, int blockLength, SolverBuffers buffers) {
        this.basis = basis;
        responseLength = basis.getDecayLength(blockLength);
        BasisMemo.Power single = basis.memo.getPower(1);
        BasisMemo.Power tile = basis.memo.getPower(WIDTH);
        impulses = buffers.getArray(Buffer.IMPULSES, responseLength * WIDTH);
        tabulateResponse(basis.impulse, single.transposed(), tile.transposed(), impulses);
        crosses = buffers.getArray(Buffer.CROSSES, responseLength * WIDTH);
        tabulateResponse(basis.cross, single.matrix(), tile.matrix(), crosses);
        jumpCount = basis.getDecayLength(blockLength / JUMPS_PER_BLOCK) + 1;
        int length = (jumpCount + 1) * JUMP_STRIDE;
        jumps = buffers.getArray(Buffer.JUMPS, length);
        tabulateJumps();
        if (basis.version.isAtLeast(EstimatorVersion.THIRD)
                && basis.getDecayLength(MIN_DRIFT_DECAY_LENGTH) == MIN_DRIFT_DECAY_LENGTH) {
            removeDrift();
        }
        byJumps = buffers.getArray(Buffer.BY_JUMPS, length);
        Arrays.fill(byJumps, 0, length, 0);
    }

    /** Any jump is allowed if the table ends with negligible entries. */
    static int getMaxJumpLength(ResidualBasis basis, int blockLength) {
        return basis.getDecayLength(blockLength) <= blockLength / JUMPS_PER_BLOCK
                ? Integer.MAX_VALUE / 2
                : blockLength / JUMPS_PER_BLOCK;
    }

    static long estimateDoubleCount(int blockLength) {
        return (2L * WIDTH + 2 * JUMP_STRIDE / JUMPS_PER_BLOCK) * (blockLength + 2 * JUMPS_PER_BLOCK);
    }

    int getJumpIndex(int length) {
        return Math.min(length, jumpCount) * JUMP_STRIDE;
    }

    /** Adds the accumulated derivatives to {@code gradient}. It consumes them. */
    void addGradient(WeightGradient gradient) {
        double a00 = basis.step[basis.coreIndex];
        double a01 = basis.step[basis.coreIndex + 1];
        double a02 = basis.step[basis.coreIndex + 2];
        double a10 = basis.step[basis.coreIndex + WIDTH];
        double a11 = basis.step[basis.coreIndex + WIDTH + 1];
        double a12 = basis.step[basis.coreIndex + WIDTH + 2];
        double a20 = basis.step[basis.coreIndex + 2 * WIDTH];
        double a21 = basis.step[basis.coreIndex + 2 * WIDTH + 1];
        double a22 = basis.step[basis.coreIndex + 2 * WIDTH + 2];
        int lastRowIndex = basis.coreIndex + 2 * WIDTH;
        double byLastRow0 = derivatives.byStep[lastRowIndex];
        double byLastRow1 = derivatives.byStep[lastRowIndex + 1];
        double byLastRow2 = derivatives.byStep[lastRowIndex + 2];
        // The derivatives by the power of a length, and by the core of the cross vector after one more reading.
        int entry = (jumpCount - 1) * JUMP_STRIDE;
        double p00 = byJumps[entry];
        double p01 = byJumps[entry + 1];
        double p02 = byJumps[entry + 2];
        double p10 = byJumps[entry + 3];
        double p11 = byJumps[entry + 4];
        double p12 = byJumps[entry + 5];
        double p20 = byJumps[entry + 6];
        double p21 = byJumps[entry + 7];
        double p22 = byJumps[entry + 8];
        double c0 = 0;
        double c1 = 0;
        double c2 = 0;
        double[] byCross = new double[WIDTH];
        for (int length = jumpCount - 1; length > 0; length--, entry -= JUMP_STRIDE) {
            int previous = entry - JUMP_STRIDE;
            double lastCross = jumps[entry + CROSS_OFFSET + 2];
            byLastRow0 += fma(lastCross, c0, CoreMatrices.multiplyRow(jumps, previous, p20, p21, p22));
            byLastRow1 += fma(lastCross, c1, CoreMatrices.multiplyRow(jumps, previous + 3, p20, p21, p22));
            byLastRow2 += fma(lastCross, c2, CoreMatrices.multiplyRow(jumps, previous + 6, p20, p21, p22));
            double next00 = byJumps[previous] + computeDot(a00, a10, a20, p00, p10, p20);
            double next10 = byJumps[previous + 3] + computeDot(a01, a11, a21, p00, p10, p20);
            p20 = byJumps[previous + 6] + computeDot(a02, a12, a22, p00, p10, p20);
            p00 = next00;
            p10 = next10;
            double next01 = byJumps[previous + 1] + computeDot(a00, a10, a20, p01, p11, p21);
            double next11 = byJumps[previous + 4] + computeDot(a01, a11, a21, p01, p11, p21);
            p21 = byJumps[previous + 7] + computeDot(a02, a12, a22, p01, p11, p21);
            p01 = next01;
            p11 = next11;
            double next02 = byJumps[previous + 2] + computeDot(a00, a10, a20, p02, p12, p22);
            double next12 = byJumps[previous + 5] + computeDot(a01, a11, a21, p02, p12, p22);
            p22 = byJumps[previous + 8] + computeDot(a02, a12, a22, p02, p12, p22);
            p02 = next02;
            p12 = next12;
            if (length <= basis.lagCount) {
                byCross[basis.lagCount - length] = multiplyStepRow(-1, c0, c1, c2);
            }
            double next0 = multiplyStepRow(0, c0, c1, c2) + byJumps[entry + CROSS_OFFSET];
            double next1 = multiplyStepRow(1, c0, c1, c2) + byJumps[entry + CROSS_OFFSET + 1];
            c2 = multiplyStepRow(2, c0, c1, c2) + byJumps[entry + CROSS_OFFSET + 2];
            c0 = next0;
            c1 = next1;
        }
        CoreMatrices.storeRow(derivatives.byStep, lastRowIndex, byLastRow0, byLastRow1, byLastRow2);
        CoreMatrices.storeRow(byCross, basis.lagCount, c0, c1, c2);
        PaddedMatrices.addMultiple(derivatives.byCross, 0, 1, byCross, 0);
        basis.addGradient(derivatives, gradient);
    }

    /** Multiplies the core columns of {@code A} in a {@code row} that counts from the core's first. Sums in the order of {@link PaddedMatrices#multiplyAdd}. */
    private double multiplyStepRow(int row, double x0, double x1, double x2) {
        int index = basis.coreIndex + row * WIDTH;
        return fma(x2, basis.step[index + 2], x0 * basis.step[index]) + x1 * basis.step[index + 1];
    }

    private void tabulateJumps() {
        Arrays.fill(jumps, 0, JUMP_STRIDE, 0);
        Arrays.fill(jumps, jumpCount * JUMP_STRIDE, (jumpCount + 1) * JUMP_STRIDE, 0);
        double a00 = basis.step[basis.coreIndex];
        double a01 = basis.step[basis.coreIndex + 1];
        double a02 = basis.step[basis.coreIndex + 2];
        double a10 = basis.step[basis.coreIndex + WIDTH];
        double a11 = basis.step[basis.coreIndex + WIDTH + 1];
        double a12 = basis.step[basis.coreIndex + WIDTH + 2];
        double a20 = basis.step[basis.coreIndex + 2 * WIDTH];
        double a21 = basis.step[basis.coreIndex + 2 * WIDTH + 1];
        double a22 = basis.step[basis.coreIndex + 2 * WIDTH + 2];
        for (int column = 0; column < CORE_SIZE; column++) {
            jumps[column * (CORE_SIZE + 1)] = 1;
        }
        double p00 = 1;
        double p01 = 0;
        double p02 = 0;
        double p10 = 0;
        double p11 = 1;
        double p12 = 0;
        double p20 = 0;
        double p21 = 0;
        double p22 = 1;
        for (int length = 1; length < jumpCount; length++) {
            double next00 = computeDot(a00, a01, a02, p00, p10, p20);
            double next10 = computeDot(a10, a11, a12, p00, p10, p20);
            p20 = computeDot(a20, a21, a22, p00, p10, p20);
            p00 = next00;
            p10 = next10;
            double next01 = computeDot(a00, a01, a02, p01, p11, p21);
            double next11 = computeDot(a10, a11, a12, p01, p11, p21);
            p21 = computeDot(a20, a21, a22, p01, p11, p21);
            p01 = next01;
            p11 = next11;
            double next02 = computeDot(a00, a01, a02, p02, p12, p22);
            double next12 = computeDot(a10, a11, a12, p02, p12, p22);
            p22 = computeDot(a20, a21, a22, p02, p12, p22);
            p02 = next02;
            p12 = next12;
            int entry = length * JUMP_STRIDE;
            CoreMatrices.storeRow(jumps, entry, p00, p01, p02);
            CoreMatrices.storeRow(jumps, entry + 3, p10, p11, p12);
            CoreMatrices.storeRow(jumps, entry + 6, p20, p21, p22);
            int index = (length - 1) * WIDTH + basis.lagCount;
            CoreMatrices.storeRow(jumps, entry + CROSS_OFFSET, crosses[index], crosses[index + 1], crosses[index + 2]);
        }
    }

    /**
     * Recomputes each power in {@link #jumps} from one factor for each bit of its length. The rounding error of a slow eigenvalue of {@code A} would
     * otherwise accumulate over all rows of a range, whereas the {@link PieceScan} has exact powers.
     */
    private void removeDrift() {
        for (int highestBit = 1; highestBit < jumpCount; highestBit *= 2) {
            double[][] power = basis.getCorePower(highestBit);
            for (int length = highestBit; length < Math.min(2 * highestBit, jumpCount); length++) {
                for (int i = 0; i < CORE_SIZE; i++) {
                    for (int j = 0; j < CORE_SIZE; j++) {
                        jumps[length * JUMP_STRIDE + i * CORE_SIZE + j] = CoreMatrices.multiplyColumn(
                                jumps, (length - highestBit) * JUMP_STRIDE + j, power[i][0], power[i][1], power[i][2]);
                    }
                }
            }
        }
    }

    /** Writes {@code first} times each power of {@code step}. {@code tileStep} is the power {@link PaddedMatrices#WIDTH}. */
    private void tabulateResponse(double[] first, double[] step, double[] tileStep, double[] table) {
        System.arraycopy(first, 0, table, 0, WIDTH);
        for (int index = WIDTH; index < WIDTH * WIDTH; index += WIDTH) {
            PaddedMatrices.multiplyAdd(table, index - WIDTH, 1, step, ZERO, 0, table, index);
        }
        for (int index = WIDTH * WIDTH; index < responseLength * WIDTH; index += WIDTH * WIDTH) {
            PaddedMatrices.multiplyAdd(table, index - WIDTH * WIDTH, WIDTH, tileStep, ZERO, 0, table, index);
        }
    }
}
