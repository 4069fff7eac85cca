package io.arimadb.coordinator.catalog;

import io.arimadb.rpc.proto.CatalogRecord;
import java.util.OptionalInt;

/** The state machine of a new cluster without a log, for work whose results are discarded. It runs no leader service. */
public final class TransientCatalog extends AbstractCatalog {
    public static final long EPOCH = 1;

    public TransientCatalog(int replicationFactor, int chunkRows) {
        super(0);
        startSession();
        execute(CatalogCommands.createCluster("transient", replicationFactor, chunkRows, ""));
    }

    @Override
    protected synchronized CatalogState appendRecord(CatalogRecord record) {
        CatalogState state = getLocalState();
        publishState(CatalogStateMachine.applyRecord(state, record, EPOCH, state.getLogIndex() + 1));
        return getLocalState();
    }

    @Override
    public CatalogState read() {
        return getLocalState();
    }

    @Override
    public void addLeaderService(LeaderService service) {
        throw new UnsupportedOperationException("a transient catalog runs no leader service");
    }

    @Override
    public OptionalInt getLeaderId() {
        return OptionalInt.of(getCoordinatorId());
    }
}
