package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.likelihood.filter.PaddedMatrices.WIDTH;

import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Keeps a bounded number of the powers and {@link PatternRows} of one {@link ResidualBasis}. Thread-safe. */
final class BasisMemo {
    /** A prime that separates the few lengths of a range's pieces, most of which are powers of two. */
    private static final int POWER_SLOT_COUNT = 37;

    /** Holds the rows of a tree with one day of half hours, and of one that also has two days. */
    private static final int MAX_ROW_DOUBLE_COUNT = 28_000;

    static final int MAX_DOUBLE_COUNT = 3 * WIDTH * WIDTH * POWER_SLOT_COUNT + MAX_ROW_DOUBLE_COUNT;

    private final ResidualBasis basis;
    /** The latest power for each remainder of its length. Threads may race for a slot, since a record's fields are final. */
    private final @Nullable Power[] powers = new Power[POWER_SLOT_COUNT];

    private final Map<PatternTree, PatternRows> rowsByTree = new ConcurrentHashMap<>();
    private int rowDoubleCount;

    /** {@code A} to the power {@code length}. */
    record Power(int length, double[] matrix, double[] transposed, boolean isZero) {}

    BasisMemo(ResidualBasis basis) {
        this.basis = basis;
    }

    Power getPower(int length) {
        Power power = powers[length % POWER_SLOT_COUNT];
        if (power == null || power.length != length) {
            double[] matrix = basis.computePower(length);
            power = new Power(
                    length, matrix, PaddedMatrices.transpose(matrix), Arrays.equals(matrix, PaddedMatrices.ZERO));
            powers[length % POWER_SLOT_COUNT] = power;
        }
        return power;
    }

    /** Keeps the rows of the first trees that fit. The others are valid until {@code buffers} is used again. */
    PatternRows getRows(PatternTree tree, SolverBuffers buffers) {
        int tapeLength = PatternRows.getTapeLength(tree.getNodeCount(), basis.size);
        PatternRows rows = rowsByTree.computeIfAbsent(
                tree, _ -> reserveDoubles(tapeLength) ? new PatternRows(basis, tree, new double[tapeLength]) : null);
        return rows != null
                ? rows
                : new PatternRows(basis, tree, buffers.getArray(SolverBuffers.Buffer.PATTERN_ROWS, tapeLength));
    }

    private synchronized boolean reserveDoubles(int count) {
        boolean fits = rowDoubleCount + count <= MAX_ROW_DOUBLE_COUNT;
        rowDoubleCount += fits ? count : 0;
        return fits;
    }
}
