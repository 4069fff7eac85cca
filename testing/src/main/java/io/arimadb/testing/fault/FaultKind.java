package io.arimadb.testing.fault;

import com.google.common.base.CaseFormat;

/** What a round of the fault schedule does. docs/promises.md describes each kind. */
public enum FaultKind {
    CRASH,
    LOG_DAMAGE,
    OLD_CATALOG,
    SNAPSHOT,
    STALLED_DISK,
    FULL_DISK,
    OPEN_TRANSACTION,
    FOREIGN_WORKER,
    COPIED_WORKER,
    DECOMMISSION,
    CLUSTERING,
    REBALANCING,
    REDUCTION,
    DRIVER,
    SLOW_READ,
    DELETE,
    ZONE;

    /** Returns the value of the {@code --faults} option. */
    @Override
    public String toString() {
        return CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.LOWER_HYPHEN, name());
    }
}
