package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.likelihood.filter.PaddedMatrices.WIDTH;

import io.arimadb.model.likelihood.filter.EventPlan.Pattern;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Keeps a bounded number of the powers and transfers of one {@link ResidualBasis}. Thread-safe. */
final class BasisMemo {
    /** A prime that separates the few lengths of a range's pieces, most of which are powers of two. */
    private static final int POWER_SLOT_COUNT = 37;

    /** Holds the transfers of one and of two days of half hours. */
    private static final int MAX_TRANSFER_DOUBLE_COUNT = 24_000;

    static final int MAX_DOUBLE_COUNT = 3 * WIDTH * WIDTH * POWER_SLOT_COUNT + MAX_TRANSFER_DOUBLE_COUNT;

    private final ResidualBasis basis;
    /** The latest power for each remainder of its length. Threads may race for a slot, since a record's fields are final. */
    private final @Nullable Power[] powers = new Power[POWER_SLOT_COUNT];

    private final Map<Pattern, PatternTransfer> transfers = new ConcurrentHashMap<>();
    private long transferDoubleCount;

    /** {@code A} to the power {@code length}. */
    record Power(int length, double[] matrix, double[] transposed) {}

    BasisMemo(ResidualBasis basis) {
        this.basis = basis;
    }

    Power getPower(int length) {
        Power power = powers[length % POWER_SLOT_COUNT];
        if (power == null || power.length != length) {
            double[] matrix = basis.computePower(length);
            power = new Power(length, matrix, PaddedMatrices.transpose(matrix));
            powers[length % POWER_SLOT_COUNT] = power;
        }
        return power;
    }

    /** The first patterns are kept. */
    PatternTransfer getTransfer(Pattern pattern) {
        PatternTransfer transfer = transfers.get(pattern);
        if (transfer == null) {
            transfer = new PatternTransfer(basis, pattern);
            offerTransfer(pattern, transfer);
        }
        return transfer;
    }

    private synchronized void offerTransfer(Pattern pattern, PatternTransfer transfer) {
        long doubleCount = transferDoubleCount + PatternTransfer.estimateDoubleCount(pattern.rowCount());
        if (doubleCount <= MAX_TRANSFER_DOUBLE_COUNT && transfers.putIfAbsent(pattern, transfer) == null) {
            transferDoubleCount = doubleCount;
        }
    }
}
