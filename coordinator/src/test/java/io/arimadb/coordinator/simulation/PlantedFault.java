package io.arimadb.coordinator.simulation;

/** A defect that the simulation must detect. Most disable one safeguard of the protocol from outside. */
enum PlantedFault {
    NONE(""),
    /** A duplicate of an earlier reply carries the current pass id, as if the coordinator did not compare the ids. */
    STALE_REPLY_ACCEPTED("P2"),
    /** A relay adds up the results of a member that answered twice. */
    RELAY_COUNTS_TWICE("P2"),
    BUILD_SKIPS_UNREACHABLE_BLOCKS("P5"),
    WRITE_ACKNOWLEDGED_BEFORE_SYNC("P7"),
    COPY_ACKNOWLEDGED_WITHOUT_WRITE("P7"),
    /** The scheduler's timers never expire. */
    NO_HEDGING("progress"),
    NO_REPAIR("progress");

    final String violatedInvariant;

    PlantedFault(String violatedInvariant) {
        this.violatedInvariant = violatedInvariant;
    }
}
