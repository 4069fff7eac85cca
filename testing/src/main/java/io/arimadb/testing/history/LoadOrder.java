package io.arimadb.testing.history;

import java.util.random.RandomGenerator;

/** The order in which a client sends rows. It selects how the cluster sorts them, and how a search reads them before that. */
enum LoadOrder {
    SHUFFLED_ROWS,
    /** The rows are in key order within runs, whose pages can be concatenated if they are long. */
    SHUFFLED_RUNS,
    KEY_ORDER;

    /** A prime above any row count, so that its multiples permute the indexes. */
    private static final long SHUFFLE_STRIDE = 2_654_435_761L;

    private static final int RUN_COUNT = 64;

    static LoadOrder chooseOrder(RandomGenerator random) {
        return values()[random.nextInt(values().length)];
    }

    /** Returns the index in key order of the row that is sent at {@code sendIndex}. */
    int getRowIndex(long sendIndex, int rowCount) {
        int runLength = rowCount / RUN_COUNT;
        return (int)
                switch (this) {
                    case SHUFFLED_ROWS -> (sendIndex + 1) * SHUFFLE_STRIDE % rowCount;
                    case SHUFFLED_RUNS ->
                        sendIndex < (long) runLength * RUN_COUNT
                                ? sendIndex / runLength * SHUFFLE_STRIDE % RUN_COUNT * runLength + sendIndex % runLength
                                : sendIndex;
                    case KEY_ORDER -> sendIndex;
                };
    }
}
