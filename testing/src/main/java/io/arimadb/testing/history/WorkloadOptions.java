package io.arimadb.testing.history;

import io.arimadb.cli.client.InvalidInputException;
import java.time.Duration;

/**
 * The size of a run.
 *
 * @param seed determines each client's choices, but not how the clients interleave
 * @param rowCount the initial rows of the largest table; each further table has half as many
 */
public record WorkloadOptions(long seed, Duration duration, int rowCount, int clientCount) {
    static final int MIN_ROW_COUNT = 2000;
    private static final int MAX_ROW_COUNT = 20_000_000;
    private static final int MAX_CLIENT_COUNT = 100;

    public WorkloadOptions {
        if (rowCount < MIN_ROW_COUNT || rowCount > MAX_ROW_COUNT) {
            throw new InvalidInputException(
                    "--rows must be between %d and %d, but is %d", MIN_ROW_COUNT, MAX_ROW_COUNT, rowCount);
        }
        if (clientCount < 1 || clientCount > MAX_CLIENT_COUNT) {
            throw new InvalidInputException(
                    "--clients must be between 1 and %d, but is %d", MAX_CLIENT_COUNT, clientCount);
        }
        if (!duration.isPositive()) {
            throw new InvalidInputException("--duration must be positive, but is %d", duration.toSeconds());
        }
    }
}
