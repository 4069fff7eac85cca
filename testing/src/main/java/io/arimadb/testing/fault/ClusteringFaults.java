package io.arimadb.testing.fault;

import static io.arimadb.testing.fault.Choices.chooseElement;

import io.arimadb.common.Blocking;
import io.arimadb.rpc.proto.BlockServiceGrpc;
import io.arimadb.rpc.proto.ChunkServiceGrpc;
import io.arimadb.testing.ProcessNode;
import io.arimadb.testing.history.ScriptedClient;
import io.arimadb.testing.history.WorkloadTable;
import io.grpc.MethodDescriptor;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rounds of {@link FaultKind#CLUSTERING} and {@link FaultKind#REBALANCING}. Clustering takes a fraction of a second, so the network holds its requests, and
 * the fault and concurrent writes certainly fall within it.
 */
record ClusteringFaults(FaultTarget target, ScriptedClient client, RandomGenerator random) {
    private static final Logger LOG = LoggerFactory.getLogger(ClusteringFaults.class);

    /** Covers the quiet period after a load, and the next round of compaction. */
    private static final Duration START_DELAY = Duration.ofSeconds(4);

    private enum Fault {
        KILL_LEADER,
        KILL_WORKERS,
        DESTROY_WORKER,
        PAUSE_WORKER,
        KILL_ALL
    }

    /** Interrupts one table before its ranges are sorted, and another while its sorted blocks have one replica. */
    void interruptClustering(int rowCount) {
        List<Fault> faults = Choices.shuffleElements(random, List.of(Fault.values()));
        Supplier<WorkloadTable> load = () -> client.createTable(rowCount);
        interruptAt(ChunkServiceGrpc.getSortRangesMethod(), faults.get(0), load, _ -> {});
        interruptAt(BlockServiceGrpc.getCopyBlockMethod(), faults.get(1), load, client::scanAndSearch);
    }

    /** Interrupts the same two steps for tables that are clustered already, and whose ranges move to a new worker. */
    void interruptRebalancing(int rowCount) throws IOException, SQLException {
        List<Fault> faults = Choices.shuffleElements(random, List.of(Fault.values()));
        interruptMoveAt(ChunkServiceGrpc.getSortRangesMethod(), faults.get(0), rowCount);
        interruptMoveAt(BlockServiceGrpc.getCopyBlockMethod(), faults.get(1), rowCount);
    }

    /** The new worker replaces a decommissioned one, so that the cluster does not grow with each round. */
    private void interruptMoveAt(MethodDescriptor<?, ?> method, Fault fault, int rowCount)
            throws IOException, SQLException {
        target.removeWorker(chooseElement(random, target.cluster().getWorkers()));
        WorkloadTable table = client.createTable(rowCount);
        client.waitForClustering(table);
        client.scanAndSearch(table);
        Supplier<WorkloadTable> addition = () -> {
            LOG.info("ADD a worker");
            target.cluster().startStoppedNodes();
            // The balance of an unchanged table is checked only every 30 s.
            client.commitEmptyChange(table);
            return table;
        };
        interruptAt(method, fault, addition, client::scanAndSearch);
    }

    /** @param trigger makes the cluster call {@code method} for the table that it returns */
    private void interruptAt(
            MethodDescriptor<?, ?> method,
            Fault fault,
            Supplier<WorkloadTable> trigger,
            Consumer<WorkloadTable> heldAction) {
        WorkloadTable table;
        List<ProcessNode> nodes;
        try (HeldCalls held = target.network().holdCalls(method)) {
            table = trigger.get();
            Blocking.sleep(START_DELAY);
            FaultTarget.waitForNoProblem(() -> held.getReceivers().isEmpty()
                    ? Optional.of("clustering has not called " + method.getBareMethodName())
                    : Optional.empty());
            client.commitChanges(table, 4);
            heldAction.accept(table);
            nodes = chooseNodes(fault, held);
            LOG.info("{} {} during {} of {}", fault, nodes, method.getBareMethodName(), table.getName());
            if (random.nextBoolean()) {
                // The fault then meets the requests while they run.
                held.close();
                Blocking.sleep(Duration.ofMillis(random.nextInt(200)));
            }
            switch (fault) {
                case PAUSE_WORKER -> nodes.forEach(ProcessNode::pause);
                case DESTROY_WORKER -> FaultTarget.destroyNodes(nodes);
                default -> FaultTarget.killNodes(nodes);
            }
        }
        if (fault == Fault.PAUSE_WORKER) {
            try {
                client.scanAndSearch(table);
            } finally {
                nodes.forEach(ProcessNode::resume);
            }
        }
        target.waitForRecovery();
        client.scanAndSearch(table);
        client.waitForClustering(table);
        client.scanAndSearch(table);
    }

    private List<ProcessNode> chooseNodes(Fault fault, HeldCalls held) {
        List<ProcessNode> receivers = target.cluster().getWorkers().stream()
                .filter(worker -> held.getReceivers().stream()
                        .anyMatch(receiver -> receiver.getName().equals(worker.toString())))
                .toList();
        return switch (fault) {
            case KILL_LEADER -> List.of(target.findLeader());
            case KILL_WORKERS -> Choices.chooseSubset(random, receivers);
            case DESTROY_WORKER, PAUSE_WORKER -> List.of(chooseElement(random, receivers));
            case KILL_ALL -> target.getNodes();
        };
    }
}
