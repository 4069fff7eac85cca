package io.arimadb.coordinator.pass;

import java.time.Duration;

/**
 * What one pass merged, as counted from the workers' results.
 *
 * @param retryCount the number of times that a chunk was retried or hedged
 */
public record PassReport(int chunkCount, long rowCount, int retryCount, Duration duration) {}
