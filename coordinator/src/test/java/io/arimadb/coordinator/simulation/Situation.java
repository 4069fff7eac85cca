package io.arimadb.coordinator.simulation;

/** What some seeds must reach, or the checks would prove nothing about it. */
enum Situation {
    SEARCH_COMPLETED,
    SEARCH_TIMED_OUT,
    RANGES_CLUSTERED,
    BLOCKS_MERGED,
    WRITE_DURING_COMPACTION,
    TRUNCATE_DURING_COMPACTION,
    DROP_DURING_COMPACTION,
    FAILOVER_DURING_COMPACTION,
    BUILD_FROM_UNCOMMITTED_BLOCKS,
    SEARCH_OF_RETIRED_BLOCKS,
    SEARCH_WITHOUT_ROOM_TO_CLUSTER
}
