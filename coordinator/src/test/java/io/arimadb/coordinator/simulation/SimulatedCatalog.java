package io.arimadb.coordinator.simulation;

import io.arimadb.coordinator.catalog.AbstractCatalog;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.CatalogStateMachine;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.rpc.proto.CatalogRecord;
import java.util.OptionalInt;
import java.util.Random;
import java.util.function.Consumer;

/** The production state machine without a log, with seeded identifiers. */
final class SimulatedCatalog extends AbstractCatalog {
    /** Sees each command before it is applied. It must not block. */
    Consumer<CatalogCommand> commandListener = _ -> {};

    private final PlantedFault plantedFault;
    private final Random random;
    private long epoch = 1;
    private int clusteringCount;
    private int mergeCount;

    SimulatedCatalog(int replicationFactor, int chunkRows, Random random, PlantedFault plantedFault) {
        super(0);
        this.plantedFault = plantedFault;
        this.random = random;
        startSession();
        execute(CatalogCommands.createCluster("simulation", replicationFactor, chunkRows, "verifier"));
    }

    long getEpoch() {
        return epoch;
    }

    void startNewEpoch() {
        epoch++;
    }

    int getClusteringCount() {
        return clusteringCount;
    }

    int getMergeCount() {
        return mergeCount;
    }

    @Override
    public long executeAsLeader(long commandEpoch, CatalogCommand command) {
        commandListener.accept(command);
        long result = super.executeAsLeader(commandEpoch, plantedFault.corruptCommand(command, getLocalState()));
        clusteringCount += command.getReplaceBlocks().getReplacedRangesCount() > 0 ? 1 : 0;
        mergeCount += command.getReplaceBlocks().getRemovedBlockIdsCount() > 0 ? 1 : 0;
        return result;
    }

    @Override
    protected CatalogState appendRecord(CatalogRecord record) {
        CatalogRecord seeded = record.toBuilder()
                .setNonce(random.nextLong() | 1)
                .setTimeMicros(0)
                .build();
        publishState(CatalogStateMachine.applyRecord(
                getLocalState(), seeded, epoch, getLocalState().getLogIndex() + 1));
        return getLocalState();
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
