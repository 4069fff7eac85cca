package io.arimadb.coordinator.simulation;

import io.arimadb.coordinator.catalog.AbstractCatalog;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.CatalogStateMachine;
import io.arimadb.model.series.ChunkBoundaries;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.rpc.proto.CatalogRecord;
import java.util.OptionalInt;
import java.util.Random;

/** The production state machine without a log, with seeded identifiers. */
final class SimulatedCatalog extends AbstractCatalog {
    private final Thread simulationThread = Thread.currentThread();
    private final Random random;
    private long epoch = 1;

    SimulatedCatalog(int replicationFactor, Random random) {
        super(0);
        this.random = random;
        startSession();
        execute(CatalogCommands.createCluster(
                "simulation", replicationFactor, ChunkBoundaries.DEFAULT_CHUNK_ROWS, "verifier"));
    }

    long getEpoch() {
        return epoch;
    }

    void startNewEpoch() {
        epoch++;
    }

    /** An abort from a background thread would arrive at a time that the seed does not determine, so it is lost. */
    @Override
    public long executeAsLeader(long commandEpoch, CatalogCommand command) {
        boolean isBackgroundAbort =
                command.hasAbortTransaction() && !Thread.currentThread().equals(simulationThread);
        return isBackgroundAbort ? 0 : super.executeAsLeader(commandEpoch, command);
    }

    @Override
    protected void appendRecord(CatalogRecord record) {
        CatalogRecord seeded = record.toBuilder()
                .setNonce(random.nextLong() | 1)
                .setTimeMicros(0)
                .build();
        publishState(CatalogStateMachine.applyRecord(
                getLocalState(), seeded, epoch, getLocalState().getLogIndex() + 1));
    }

    @Override
    public CatalogState read() {
        return getLocalState();
    }

    @Override
    public void addLeaderService(LeaderService service) {
        throw new UnsupportedOperationException("the simulation runs the leader's services itself");
    }

    @Override
    public OptionalInt getLeaderId() {
        return OptionalInt.of(getCoordinatorId());
    }
}
