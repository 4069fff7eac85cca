package io.arimadb.worker;

import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.TlsFiles;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one worker process. Its segments share the budgets equally.
 *
 * @param advertisedAddress where other nodes reach this worker
 * @param zone the failure domain, or empty for none
 * @param memoryBudgetBytes off-heap memory for chunks
 * @param diskBudgetBytes disk space for blocks and evicted chunks, or 0 for what the file system offers
 * @param tls null to use neither encryption nor authentication, on loopback only
 * @param bulkPort the port of the bulk transport, which needs {@code tls}, or 0 for any free one
 */
public record WorkerConfig(
        Path dataDirectory,
        NodeAddress bindAddress,
        NodeAddress advertisedAddress,
        String zone,
        List<NodeAddress> coordinators,
        int segmentCount,
        long memoryBudgetBytes,
        long diskBudgetBytes,
        @Nullable TlsFiles tls,
        int bulkPort) {}
