package io.arimadb.coordinator.table;

import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.catalog.InMemoryCatalog;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.catalog.raft.PausableLink;
import io.arimadb.coordinator.membership.HeartbeatMembership;
import io.arimadb.coordinator.membership.MembershipService;
import io.arimadb.coordinator.placement.ReplicaPolicy;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.RpcChannels;
import io.arimadb.rpc.RpcServer;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.BlockIdList;
import io.arimadb.rpc.proto.CopyBlockRequest;
import io.arimadb.rpc.proto.ListBlocksRequest;
import io.arimadb.rpc.scheduler.Scheduler;
import io.arimadb.storage.BlockId;
import io.arimadb.worker.Worker;
import io.arimadb.worker.WorkerConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;

/** One coordinator on an in-memory catalog, with real workers in this JVM. Worker ids count from 1. */
public final class InProcessCluster implements AutoCloseable {
    public static final Duration TIMEOUT = Duration.ofMinutes(2);

    private static final String HOST = "127.0.0.1";
    private static final int SEGMENT_COUNT = 2;
    private static final long MEMORY_BUDGET_BYTES = 64 << 20;

    public final InMemoryCatalog catalog;
    public final HeartbeatMembership membership;
    public final BlockClient client;
    public final ReplicaPolicy policy;
    public final ReplicatedTables tables;
    public final MemoryBudget budget = new MemoryBudget(512 << 20);

    private final Path directory;
    private final RpcChannels channels = new RpcChannels(null);
    private final RpcServer server;
    /** Each worker is advertised at its link, and so keeps its address across restarts. */
    private final List<PausableLink> links = new ArrayList<>();

    private final Map<Integer, Worker> runningWorkers = new HashMap<>();
    private final Map<Integer, String> zonesByWorker = new HashMap<>();

    public InProcessCluster(Path directory, int workerCount, int replicationFactor) throws IOException {
        this(directory, workerCount, new InMemoryCatalog(replicationFactor));
    }

    public InProcessCluster(Path directory, int workerCount, InMemoryCatalog catalog) throws IOException {
        this.directory = directory;
        this.catalog = catalog;
        membership = new HeartbeatMembership(catalog);
        client = new BlockClient(new WorkerDirectory(channels), membership);
        policy = new ReplicaPolicy(catalog, membership, client.getScheduler());
        tables = new ReplicatedTables(catalog, client, policy, budget);
        server =
                RpcServer.start(HOST, 0, null, List.of(new MembershipService(catalog, membership, client.directory())));
        for (int i = 0; i < workerCount; i++) {
            addWorker();
        }
    }

    /** Hedges no call until a worker is paused or a cluster is closed. A test of exact placement needs this, since one slow fsync moves a replica to a spare. */
    public static void disableHedging() {
        System.setProperty(Scheduler.MIN_HEDGE_DELAY_PROPERTY, Long.toString(TIMEOUT.toSeconds()));
    }

    public Transaction begin() {
        return tables.begin(UserIdentity.FIRST_ADMINISTRATOR);
    }

    public NodeAddress getCoordinatorAddress() {
        return new NodeAddress(HOST, server.getPort());
    }

    public Path getDataDirectory(int workerId) {
        return directory.resolve("worker-" + workerId);
    }

    public void addWorker() throws IOException {
        links.add(new PausableLink(0));
        startWorker(links.size());
    }

    /** Takes effect at the worker's next start. */
    public void setZone(int workerId, String zone) {
        zonesByWorker.put(workerId, zone);
    }

    public void startWorker(int workerId) {
        startWorker(workerId, 0);
    }

    /** Starts a stopped worker, and waits until it has joined and, unless it is paused, answers the coordinator. */
    public void startWorker(int workerId, long diskBudgetBytes) {
        PausableLink link = links.get(workerId - 1);
        Worker worker = Worker.start(new WorkerConfig(
                getDataDirectory(workerId),
                new NodeAddress(HOST, 0),
                new NodeAddress(HOST, link.getPort()),
                zonesByWorker.getOrDefault(workerId, ""),
                List.of(getCoordinatorAddress()),
                SEGMENT_COUNT,
                MEMORY_BUDGET_BYTES,
                diskBudgetBytes,
                null,
                0));
        link.setTargetPort(worker.getPort());
        runningWorkers.put(workerId, worker);
        waitUntil(() -> membership.isLive(workerId) && worker.isJoined());
        if (!link.isPaused()) {
            // Until the channel has reconnected, a commit would use a spare.
            waitForResponse(() -> client.getStub(workerId).listBlocks(ListBlocksRequest.getDefaultInstance()));
        }
    }

    /** Stops a worker and waits until the coordinator has noticed. */
    public void stopWorker(int workerId) {
        links.get(workerId - 1).setTargetPort(0);
        runningWorkers.remove(workerId).close();
        waitUntil(() -> !membership.isLive(workerId));
    }

    /** Delays all calls to a worker. Its heartbeats continue, so it stays live. */
    public void setPaused(int workerId, boolean isPaused) {
        System.clearProperty(Scheduler.MIN_HEDGE_DELAY_PROPERTY);
        links.get(workerId - 1).setPaused(isPaused);
    }

    public void deleteDataDirectory(int workerId) throws IOException {
        MoreFiles.deleteRecursively(getDataDirectory(workerId), RecursiveDeleteOption.ALLOW_INSECURE);
    }

    /** Returns the blocks that a running worker holds. */
    public List<BlockId> listBlocks(int workerId) {
        BlockIdList list = client.retryWhileUnavailable(
                () -> RpcCalls.call(() -> client.getStub(workerId).listBlocks(ListBlocksRequest.getDefaultInstance())));
        return Lists.transform(list.getIdsList(), BlockMessages::fromMessage);
    }

    /** Retries while the connection to a restarted worker is not open again. */
    public void copyBlock(BlockId blockId, List<Integer> sourceWorkerIds, int targetWorkerId) {
        CopyBlockRequest request = CopyBlockRequest.newBuilder()
                .setId(BlockMessages.toMessage(blockId))
                .addAllSourceWorkerIds(sourceWorkerIds)
                .build();
        waitForResponse(() -> client.getStub(targetWorkerId).copyBlock(request));
    }

    private static void waitForResponse(Callable<?> call) {
        await().pollDelay(Duration.ZERO)
                .atMost(TIMEOUT)
                .ignoreExceptionsMatching(e -> RpcCalls.toException(e).getCode() == ErrorCode.UNAVAILABLE)
                .until(() -> call.call() != null);
    }

    public static void waitUntil(Callable<Boolean> condition) {
        await().pollInterval(Duration.ofMillis(10)).atMost(TIMEOUT).until(condition);
    }

    @Override
    public void close() throws IOException {
        System.clearProperty(Scheduler.MIN_HEDGE_DELAY_PROPERTY);
        catalog.close();
        tables.close();
        runningWorkers.values().forEach(Worker::close);
        server.close();
        membership.close();
        channels.close();
        for (PausableLink link : links) {
            link.close();
        }
    }
}
