package io.arimadb.testing.fault;

import io.arimadb.rpc.proto.ChunkServiceGrpc;
import io.arimadb.testing.ProcessNode;
import io.arimadb.testing.history.ScriptedClient;
import io.arimadb.testing.history.WorkloadTable;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A round of {@link FaultKind#REDUCTION}: workers are killed while they hold the partial sums of a long summary. */
record ReductionFaults(FaultTarget target, ScriptedClient client, RandomGenerator random) {
    private static final Logger LOG = LoggerFactory.getLogger(ReductionFaults.class);

    /** A series of up to 2^16 rows is read whole instead of summarized for 2^14 lags. */
    private static final int ROW_COUNT = 70_000;

    /** Its seasonal lags need the summary's second level, which the workers reduce among themselves. */
    private static final String ORDER = "(0,1,1)(0,1,1)[48]";

    void interruptReduction() {
        WorkloadTable table = client.createTable(ROW_COUNT);
        try (HeldCalls held = target.network().holdCalls(ChunkServiceGrpc.getReduceSumsMethod())) {
            client.searchAround(table, ORDER, () -> killWorkers(held));
        }
        // These searches combine cached sums with those of changed chunks.
        client.searchAround(table, ORDER, () -> client.commitChanges(table, 2));
        client.searchAround(table, ORDER, () -> {});
    }

    private void killWorkers(HeldCalls held) {
        FaultTarget.waitForNoProblem(() ->
                held.getReceivers().isEmpty() ? Optional.of("no search has called ReduceSums") : Optional.empty());
        List<ProcessNode> workers = Choices.shuffleElements(
                        random, target.cluster().getWorkers())
                .subList(0, random.nextInt(1, FaultTarget.REPLICATION_FACTOR));
        LOG.info("Killing {} during ReduceSums", workers);
        FaultTarget.killNodes(workers);
        held.close();
    }
}
