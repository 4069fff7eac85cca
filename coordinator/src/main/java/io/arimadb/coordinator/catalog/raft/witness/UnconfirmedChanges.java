package io.arimadb.coordinator.catalog.raft.witness;

import io.arimadb.coordinator.catalog.CatalogState;
import java.util.Collection;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The applied records that clients can see the effect of, and that one old disk could still undo. Thread-safe. */
public final class UnconfirmedChanges {
    private final LongSupplier confirmedIndex;
    private final ConcurrentNavigableMap<Long, Change> changesByLogIndex = new ConcurrentSkipListMap<>();

    private record Change(@Nullable CatalogState previous, CatalogState next) {
        public boolean affects(Function<CatalogState, ?> selector) {
            return previous == null || !selector.apply(previous).equals(selector.apply(next));
        }
    }

    public UnconfirmedChanges(LongSupplier confirmedIndex) {
        this.confirmedIndex = confirmedIndex;
    }

    /** Call it before {@code next} is published. {@code previous} is null for a snapshot, which may change anything. */
    public void addChange(@Nullable CatalogState previous, CatalogState next) {
        changesByLogIndex.put(next.getLineage().position().getLogIndex(), new Change(previous, next));
        removeConfirmedChanges();
    }

    public boolean isConfirmed(CatalogState state) {
        return listChanges(state).isEmpty();
    }

    /** Returns whether a rollback of {@code state} could change the result of {@code selector}. */
    public boolean affects(CatalogState state, Function<CatalogState, ?> selector) {
        return listChanges(state).stream().anyMatch(change -> change.affects(selector));
    }

    private Collection<Change> listChanges(CatalogState state) {
        removeConfirmedChanges();
        return changesByLogIndex.headMap(state.getLogIndex(), true).values();
    }

    private void removeConfirmedChanges() {
        changesByLogIndex.headMap(confirmedIndex.getAsLong(), true).clear();
    }
}
