package io.arimadb.benchmarks.analysts;

import io.arimadb.benchmarks.search.SearchClient.SearchResult;

/**
 * What a client observed of one search. Times are seconds from the start of the run.
 *
 * @param minWriteCount the writes that were acknowledged before submission, which the snapshot must hold
 * @param maxWriteCount the writes that were started before the response, which the snapshot may hold
 */
record CompletedSearch(
        TrackedSeries series,
        double scheduledSeconds,
        double finishedSeconds,
        int minWriteCount,
        int maxWriteCount,
        SearchResult result) {
    double getWaitSeconds() {
        return finishedSeconds - scheduledSeconds;
    }
}
