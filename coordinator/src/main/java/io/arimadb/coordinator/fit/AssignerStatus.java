package io.arimadb.coordinator.fit;

import java.time.Duration;

/**
 * The leader's queue of searches, and the number of coordinators that take searches from it.
 *
 * @param longestWait the time that the oldest queued search has waited for this leader
 */
public record AssignerStatus(int queuedCount, Duration longestWait, int driverCount) {
    /** The status of a coordinator that does not lead. */
    static final AssignerStatus NONE = new AssignerStatus(0, Duration.ZERO, 0);
}
