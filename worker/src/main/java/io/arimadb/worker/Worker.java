package io.arimadb.worker;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.FairExecutor;
import io.arimadb.common.MemoryBudget;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.RpcChannels;
import io.arimadb.rpc.RpcServer;
import io.arimadb.rpc.TlsFiles;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.rpc.WorkerIdCheck;
import io.arimadb.rpc.proto.SegmentUsage;
import io.arimadb.worker.block.BlockScrubber;
import io.arimadb.worker.block.BlockService;
import io.arimadb.worker.block.BlockStore;
import io.arimadb.worker.block.DiskFaultMonitor;
import io.arimadb.worker.chunk.BulkRows;
import io.arimadb.worker.chunk.ChunkService;
import io.arimadb.worker.chunk.ChunkStore;
import io.arimadb.worker.chunk.RedistributionWarmUp;
import io.arimadb.worker.chunk.SearchActivity;
import io.arimadb.worker.fragment.FragmentService;
import io.arimadb.worker.membership.WorkerMembership;
import io.arimadb.worker.series.SeriesService;
import io.grpc.BindableService;
import io.grpc.ServerInterceptors;
import io.micrometer.core.instrument.Metrics;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** One worker process: a machine's segments, with their blocks and chunks. */
public final class Worker implements AutoCloseable {
    /** Longer than a client's, so that a connection with calls gets no second ping. */
    private static final Duration KEEPALIVE_INTERVAL = Duration.ofSeconds(15);

    private static final Duration LOCK_CHECK_INTERVAL = Duration.ofSeconds(1);

    private final FairExecutor executor =
            new FairExecutor("compute", Runtime.getRuntime().availableProcessors());
    private final MemoryBudget memoryBudget = MemoryBudget.createForProcess();
    private final DataDirectory dataDirectory;
    private final BlockStore blockStore;
    private final BlockScrubber scrubber;
    private final DiskFaultMonitor diskFaults;
    private final int segmentCount;

    private final ChunkStore chunkStore;
    private final ChunkService chunkService;
    private final SeriesService seriesService;
    private final FragmentService fragmentService;
    private final RpcChannels channels;
    private final WorkerDirectory peers;
    private final RpcServer server;
    private final WorkerMembership membership;
    private final WorkerWarmUp warmUp;

    private Worker(WorkerConfig config, DataDirectory dataDirectory) {
        this.dataDirectory = dataDirectory;
        segmentCount = config.segmentCount();
        List<Path> directories = dataDirectory.getSegments();
        BlockStore blocks = new BlockStore(directories, config.diskBudgetBytes(), memoryBudget);
        blockStore = blocks;
        Metrics.gauge("arimadb.disk.budget.bytes", blocks, BlockStore::getBudgetBytes);
        Metrics.gauge(
                "arimadb.disk.used.bytes",
                blocks,
                store -> IntStream.range(0, config.segmentCount())
                        .mapToLong(store::getUsedBytes)
                        .sum());
        scrubber = new BlockScrubber(blocks);
        diskFaults = new DiskFaultMonitor(config.dataDirectory(), blocks);
        directories.forEach(Worker::deleteSpillFiles);
        chunkStore = new ChunkStore(config.memoryBudgetBytes());
        channels = new RpcChannels(config.tls());
        peers = new WorkerDirectory(channels);
        membership = new WorkerMembership(
                config.dataDirectory(),
                config.advertisedAddress(),
                config.zone(),
                channels,
                peers,
                this::getSegmentUsage,
                blocks::getLostBlockCount);
        TlsFiles tls = config.tls();
        chunkService = new ChunkService(
                chunkStore,
                blocks::open,
                bytes -> BlockService.runOnDiskThread(() -> blocks.write(bytes, true)),
                peers,
                executor,
                memoryBudget,
                tls == null
                        ? null
                        : new BulkRows.Config(
                                new NodeAddress(config.bindAddress().host(), config.bulkPort()),
                                tls,
                                membership::getWorkerId));
        seriesService = new SeriesService(chunkService.getReadingsReader(), peers, executor, memoryBudget);
        SearchActivity activity = new SearchActivity();
        fragmentService = new FragmentService(blocks, directories, peers, executor, memoryBudget);
        List<BindableService> services = List.of(
                membership.getWitness(),
                fragmentService,
                () -> ServerInterceptors.intercept(seriesService, activity),
                new BlockService(
                        blocks, membership::getDiskId, peers, executor, memoryBudget, chunkService::tryReadBlock),
                () -> ServerInterceptors.intercept(chunkService, activity));
        server = RpcServer.startWithKeepAlive(
                config.bindAddress().host(),
                config.bindAddress().port(),
                config.tls(),
                WorkerIdCheck.interceptServices(membership::getWorkerId, membership::getClusterId, services),
                KEEPALIVE_INTERVAL);
        membership.joinCluster(config.coordinators());
        // Workers on loopback share one machine and often serve only short series, so they warm up on demand.
        boolean isLoopback = new InetSocketAddress(config.bindAddress().host(), 0)
                .getAddress()
                .isLoopbackAddress();
        warmUp = new WorkerWarmUp(
                isLoopback ? this::sumBlockBytes : () -> Long.MAX_VALUE,
                activity,
                chunkStore,
                new RedistributionWarmUp(config.tls(), executor, memoryBudget, chunkService::connectToPeer),
                peers);
    }

    /** Starts serving, and joins the cluster in the background. */
    public static Worker start(WorkerConfig config) {
        DataDirectory dataDirectory = new DataDirectory(config.dataDirectory(), config.segmentCount());
        try {
            return new Worker(config, dataDirectory);
        } catch (RuntimeException e) {
            dataDirectory.close();
            throw e;
        }
    }

    /**
     * Never returns, but throws once the data directory or a segment was emptied or replaced. The process must then exit:
     * only a start locks the directories, and checks which cluster and which disk they are.
     */
    public void monitorDirectories() {
        Optional<Path> unlocked;
        while ((unlocked = dataDirectory.findUnlockedDirectory()).isEmpty()) {
            Blocking.sleep(LOCK_CHECK_INTERVAL);
        }
        throw new ArimadbException(
                ErrorCode.IO_ERROR,
                "%s was emptied, moved or replaced while the worker was running; start the worker again"
                        .formatted(unlocked.get()));
    }

    /** Returns the bound RPC port, which the system chooses if the configured one is 0. */
    public int getPort() {
        return server.getPort();
    }

    public boolean isJoined() {
        return membership.isJoined();
    }

    /** Describes why this worker cannot store blocks, unless it only lacks the space. */
    public Optional<String> findDiskFault() {
        return diskFaults.findFault();
    }

    public boolean isDecommissioned() {
        return membership.isDecommissioned();
    }

    /** Prepares an orderly {@link #close}. The coordinators count this worker as down at once, and so assign it nothing more. */
    public void drainTasks(Duration timeout) {
        membership.stopHeartbeats();
        server.drainCalls(timeout);
    }

    @Override
    public void close() {
        warmUp.close();
        membership.close();
        server.close();
        chunkService.closeBulkTransport();
        channels.close();
        seriesService.close();
        executor.close();
        chunkStore.close();
        fragmentService.close();
        scrubber.close();
        diskFaults.close();
        blockStore.close();
        dataDirectory.close();
    }

    /** Releases up to 0.2.0 wrote evicted chunks to {@code chunks} in each segment's directory. */
    private static void deleteSpillFiles(Path segmentDirectory) {
        Path directory = segmentDirectory.resolve("chunks");
        try {
            if (Files.exists(directory)) {
                MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private long sumBlockBytes() {
        return IntStream.range(0, segmentCount)
                .mapToLong(blockStore::getUsedBytes)
                .sum();
    }

    private List<SegmentUsage> getSegmentUsage() {
        long diskBudgetBytes = blockStore.getBudgetBytes() / segmentCount;
        return IntStream.range(0, segmentCount)
                .mapToObj(index -> SegmentUsage.newBuilder()
                        .setMemoryBudgetBytes(chunkStore.getBudgetBytes() / segmentCount)
                        .setMemoryUsedBytes(chunkStore.getUsedBytes() / segmentCount)
                        .setDiskBudgetBytes(diskBudgetBytes)
                        .setDiskUsedBytes(blockStore.getUsedBytes(index))
                        .setIndexUsedRatio(blockStore.getIndexUsedRatio())
                        .setHasDiskFault(findDiskFault().isPresent())
                        .build())
                .toList();
    }
}
