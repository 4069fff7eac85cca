package io.arimadb.coordinator.simulation;

import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.membership.Membership;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.BlockId;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;

/** The workers, the network between them and the coordinator, and the catalog. */
final class SimulatedCluster implements Membership {
    static final int REPLICATION_FACTOR = 3;

    /** The most {@link Rows} of a chunk. */
    static final int CHUNK_CAPACITY = 32;

    /** How many rows each of the {@link Rows} stands for, so that the coordinator sees realistic sizes. */
    final int rowWeight;

    final Random random;
    final EventLoop loop;
    final PlantedFault plantedFault;
    final SimulatedCatalog catalog;
    final WorkerDirectory directory;
    final List<SimulatedWorker> workers = new ArrayList<>();
    final Set<Situation> situations = EnumSet.noneOf(Situation.class);
    /** The contents of every block that was ever created. */
    final Map<BlockId, Rows> blockContents = new HashMap<>();

    /** The share of messages that are delayed, and the share that are duplicated. */
    double messageFaultRate;

    private final Map<Integer, SimulatedWorker> workersById = new HashMap<>();
    private final Map<Integer, WorkerStatus> statusesById = new TreeMap<>();

    SimulatedCluster(Random random, int workerCount, int rowWeight, PlantedFault plantedFault) {
        this(random, Collections.nCopies(workerCount, ""), rowWeight, plantedFault);
    }

    /** {@code zones} has the zone of each worker. */
    SimulatedCluster(Random random, List<String> zones, int rowWeight, PlantedFault plantedFault) {
        this.rowWeight = rowWeight;
        this.random = random;
        this.plantedFault = plantedFault;
        loop = new EventLoop(random, plantedFault == PlantedFault.NO_HEDGING);
        catalog = new SimulatedCatalog(REPLICATION_FACTOR, CHUNK_CAPACITY * rowWeight, random, plantedFault);
        Map<Integer, NodeAddress> addresses = new HashMap<>();
        for (int index = 0; index < zones.size(); index++) {
            NodeAddress address = new NodeAddress("simulated", index + 1);
            int id = (int) catalog.execute(CatalogCommands.registerWorker(address, "disk-" + index));
            addresses.put(id, address);
            workers.add(new SimulatedWorker(this, id, address, zones.get(index), "disk-" + index));
            workersById.put(id, workers.getLast());
        }
        directory = new WorkerDirectory(address -> createChannel(workers.get(address.port() - 1)), loop, random, loop);
        directory.update(addresses);
    }

    @Override
    public List<WorkerStatus> getWorkers() {
        return List.copyOf(statusesById.values());
    }

    @Override
    public Optional<WorkerStatus> getStatus(int workerId) {
        return Optional.ofNullable(statusesById.get(workerId));
    }

    void updateStatus(WorkerStatus status) {
        statusesById.put(status.id(), status);
    }

    SimulatedWorker getWorker(int workerId) {
        return workersById.get(workerId);
    }

    SimulatedWorker drawWorker() {
        return workers.get(random.nextInt(workers.size()));
    }

    void recordSituation(Situation situation, boolean isReached) {
        if (isReached) {
            situations.add(situation);
        }
    }

    int countRows(Rows rows) {
        return rows.size() * rowWeight;
    }

    int countBytes(BlockId blockId) {
        return countRows(blockContents.get(blockId)) * Long.BYTES;
    }

    /** Records the contents of a new block, and describes it without replicas. */
    WrittenBlock.Builder createBlock(BlockId blockId, Rows rows) {
        Rows earlier = blockContents.put(blockId, rows);
        loop.check(earlier == null || earlier.equals(rows), "P7", "block id %s is reused for other rows", blockId);
        return WrittenBlock.newBuilder()
                .setId(BlockMessages.toMessage(blockId))
                .setRowCount(countRows(rows))
                .setByteCount(countBytes(blockId))
                .setKeyRange(BlockMessages.toMessage(rows.getKeyRange()));
    }

    long drawLatencyNanos() {
        return random.nextDouble() < messageFaultRate
                ? loop.drawNanos(Duration.ofSeconds(30))
                : random.nextLong(100_000, 500_000);
    }

    boolean drawDuplication() {
        return random.nextDouble() < messageFaultRate;
    }

    private Channel createChannel(SimulatedWorker worker) {
        return new Channel() {
            @Override
            public <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
                return new SimulatedCall<>(SimulatedCluster.this, worker, options);
            }

            @Override
            public String authority() {
                return "simulated";
            }
        };
    }
}
