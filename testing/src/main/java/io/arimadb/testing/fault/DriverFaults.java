package io.arimadb.testing.fault;

import io.arimadb.common.Blocking;
import io.arimadb.rpc.proto.AssignerServiceGrpc;
import io.arimadb.rpc.proto.ChunkServiceGrpc;
import io.arimadb.testing.ProcessNode;
import io.arimadb.testing.history.ScriptedClient;
import io.arimadb.testing.history.WorkloadTable;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A round of {@link FaultKind#DRIVER}: a coordinator is lost while the searches of several drivers wait for a pass or for their commit. */
record DriverFaults(FaultTarget target, ScriptedClient client, RandomGenerator random) {
    private static final Logger LOG = LoggerFactory.getLogger(DriverFaults.class);
    private static final String ORDERS = "(0..2,1,1)";

    /** Exceeds the time after which the leader gives a silent driver's searches to another. */
    private static final Duration FAULT_DURATION = Duration.ofSeconds(7);

    private enum Fault {
        KILL,
        PAUSE,
        /** It still reaches the workers, so it finishes its searches and sends their outcomes late. */
        CUT_FROM_COORDINATORS
    }

    /** @param rowCount of each table, which must then have many chunks */
    void loseDrivers(int rowCount) {
        List<WorkloadTable> tables = Stream.generate(() -> client.createTable(rowCount))
                .limit(target.cluster().getCoordinators().size())
                .toList();
        // The leader drives the unsorted tables itself.
        tables.forEach(client::waitForClustering);
        for (Fault fault : Choices.shuffleElements(random, List.of(Fault.values()))) {
            MethodDescriptor<?, ?> method = random.nextBoolean()
                    ? ChunkServiceGrpc.getProcessChunksMethod()
                    : AssignerServiceGrpc.getCommitOutcomesMethod();
            List<Double> earlierCounts = countDrivenSearches();
            try (HeldCalls held = target.network().holdCalls(method)) {
                searchAround(tables, () -> injectFault(fault, method.getFullMethodName(), held, earlierCounts));
            }
            target.waitForRecovery();
        }
    }

    private void searchAround(List<WorkloadTable> tables, Runnable fault) {
        if (tables.isEmpty()) {
            fault.run();
        } else {
            client.searchAround(tables.getFirst(), ORDERS, () -> searchAround(tables.subList(1, tables.size()), fault));
        }
    }

    private void injectFault(Fault fault, String methodName, HeldCalls held, List<Double> earlierCounts) {
        // After a restart the leader may be the only driver, and it commits without a call.
        for (int count = 0; count < 50 && held.getReceivers().isEmpty(); count++) {
            Blocking.sleep(Duration.ofMillis(100));
        }
        ProcessNode node = Choices.chooseElement(random, listBusyCoordinators(earlierCounts));
        LOG.info(
                "{} {} while {} is held for {}; the leader is {}",
                fault,
                node,
                methodName,
                held.getReceivers(),
                target.findLeader());
        switch (fault) {
            case KILL -> node.kill();
            case PAUSE -> node.pause();
            case CUT_FROM_COORDINATORS -> target.network().setFault(createPartition(node.toString()));
        }
        held.close();
        if (fault != Fault.KILL) {
            Blocking.sleep(FAULT_DURATION);
            node.resume();
            target.network().setFault(NetworkFault.NONE);
        }
    }

    /** Returns the leader, which commits all outcomes, and the coordinators that have started a search since {@code earlierCounts}. */
    private List<ProcessNode> listBusyCoordinators(List<Double> earlierCounts) {
        List<ProcessNode> coordinators = target.cluster().getCoordinators();
        List<Double> counts = countDrivenSearches();
        ProcessNode leader = target.findLeader();
        return IntStream.range(0, coordinators.size())
                .filter(id -> counts.get(id) > earlierCounts.get(id)
                        || coordinators.get(id).equals(leader))
                .mapToObj(coordinators::get)
                .toList();
    }

    private List<Double> countDrivenSearches() {
        return target.cluster().getCoordinators().stream()
                .map(node -> node.waitForMetric("arimadb_searches_driven_total"))
                .toList();
    }

    private NetworkFault createPartition(String nodeName) {
        List<String> names = target.cluster().getCoordinators().stream()
                .map(ProcessNode::toString)
                .toList();
        return new NetworkFault(
                (sender, receiver) -> names.contains(sender)
                        && names.contains(receiver)
                        && sender.equals(nodeName) != receiver.equals(nodeName),
                /* failsCalls= */ false,
                /* maxDelayMillis= */ 0,
                /* duplicateProbability= */ 0.3);
    }
}
