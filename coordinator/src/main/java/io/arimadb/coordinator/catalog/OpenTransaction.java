package io.arimadb.coordinator.catalog;

import java.util.List;

/** A transaction that may still commit its blocks. It belongs to the current boot of {@code coordinatorId}. */
public record OpenTransaction(long id, int coordinatorId, List<Long> pinnedTableIds) {}
