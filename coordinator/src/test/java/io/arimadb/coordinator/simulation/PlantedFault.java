package io.arimadb.coordinator.simulation;

import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.rpc.proto.CatalogCommand;

/** A defect that the simulation must detect. Most disable one safeguard of the protocol from outside. */
enum PlantedFault {
    NONE(""),
    /** A duplicate of an earlier reply carries the current pass id, as if the coordinator did not compare the ids. */
    STALE_REPLY_ACCEPTED("P2"),
    /** A relay adds up the results of a member that answered twice. */
    RELAY_COUNTS_TWICE("P2"),
    EVICTED_SUM_COUNTS_AS_ZERO("P2"),
    BUILD_SKIPS_UNREACHABLE_BLOCKS("P5"),
    /** A search does not pin its snapshot, so garbage collection deletes the blocks that compaction has replaced. */
    SNAPSHOT_NOT_PINNED("P4"),
    COUNT_IGNORES_TOMBSTONES("P4"),
    WRITE_ACKNOWLEDGED_BEFORE_SYNC("P7"),
    COPY_ACKNOWLEDGED_WITHOUT_WRITE("P7"),
    SORT_ACKNOWLEDGED_BEFORE_SYNC("P7"),
    /** Resurrects deleted rows. A search may read them before they are committed. */
    SORT_IGNORES_TOMBSTONES("P[57]"),
    /** Duplicates rows: clustering adds its blocks without the tombstone that hides their sources. */
    REPLACED_RANGES_STAY_VISIBLE("P7"),
    /** Loses rows: clustering also hides the writes that were committed while it ran. */
    CLUSTERING_COMMITS_AT_LATEST_VERSION("P7"),
    /** The scheduler's timers never expire. */
    NO_HEDGING("progress"),
    NO_REPAIR("progress"),
    NO_COMPACTION("progress"),
    /** Clustering commits nothing, and so starts again forever. */
    CLUSTERING_COMMITS_NOTHING("progress"),
    RETIRED_BLOCKS_NOT_RELEASED("progress"),
    /** The coordinator sees no zones. Only {@link ZoneSimulation} has any. */
    ZONES_IGNORED("P8");

    /** A regular expression. */
    final String violatedInvariant;

    PlantedFault(String violatedInvariant) {
        this.violatedInvariant = violatedInvariant;
    }

    /** Returns the command that a coordinator with this defect would execute in {@code state}. */
    CatalogCommand corruptCommand(CatalogCommand command, CatalogState state) {
        CatalogCommand.Builder corrupted = command.toBuilder();
        if (command.hasReleaseBlocks() && this == RETIRED_BLOCKS_NOT_RELEASED) {
            corrupted.getReleaseBlocksBuilder().clearBlockIds();
        }
        if (command.getReplaceBlocks().getReplacedRangesCount() > 0) {
            CatalogCommand.ReplaceBlocks.Builder replacement = corrupted.getReplaceBlocksBuilder();
            switch (this) {
                case REPLACED_RANGES_STAY_VISIBLE -> replacement.clearReplacedRanges();
                case CLUSTERING_COMMITS_NOTHING ->
                    replacement.clearReplacedRanges().clearAddedBlocks();
                case CLUSTERING_COMMITS_AT_LATEST_VERSION ->
                    replacement.setBaseVersion(
                            state.getTable(replacement.getTableName()).version());
                default -> {}
            }
        }
        return corrupted.build();
    }
}
