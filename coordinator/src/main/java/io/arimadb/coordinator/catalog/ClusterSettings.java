package io.arimadb.coordinator.catalog;

import io.arimadb.model.series.ChunkBoundaries;

/** What is fixed when the cluster is created. {@code clusterId} is empty before that. */
record ClusterSettings(String clusterId, int replicationFactor, int chunkRows) {
    /** A cluster that was created without a chunk size has 0 in its records. */
    ClusterSettings {
        chunkRows = chunkRows == 0 ? ChunkBoundaries.DEFAULT_CHUNK_ROWS : chunkRows;
    }
}
