package io.arimadb.coordinator.catalog.raft;

import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.CatalogStateMachine;
import io.arimadb.rpc.proto.CatalogRecord;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/** The last entry of a log in {@link CatalogSimulation}, with the state that applying that log gives. Logs share their prefixes. */
final class ModelEntry {
    static final ModelEntry EMPTY_LOG = new ModelEntry(null, TermIndex.INITIAL_VALUE, CatalogState.EMPTY);

    final TermIndex termIndex;
    final CatalogState state;
    private final @Nullable ModelEntry previous;

    private ModelEntry(@Nullable ModelEntry previous, TermIndex termIndex, CatalogState state) {
        this.previous = previous;
        this.termIndex = termIndex;
        this.state = state;
    }

    long getIndex() {
        return termIndex.getIndex();
    }

    /** The state stops at the end of the record's generation. */
    ModelEntry appendRecord(long term, CatalogRecord record) {
        boolean isSealed = state.getCoordinators().getGeneration() > record.getGeneration();
        return new ModelEntry(
                this,
                TermIndex.valueOf(term, getIndex() + 1),
                isSealed ? state : CatalogStateMachine.applyRecord(state, record, term, getIndex() + 1));
    }

    /** Returns the prefix that ends at {@code index}, or this log if it is shorter. */
    ModelEntry getPrefix(long index) {
        ModelEntry entry = this;
        while (entry.previous != null && entry.getIndex() > index) {
            entry = entry.previous;
        }
        return entry;
    }

    boolean startsWith(ModelEntry prefix) {
        return getPrefix(prefix.getIndex()).equals(prefix);
    }
}
