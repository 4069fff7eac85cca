package io.arimadb.worker;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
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
import io.arimadb.worker.chunk.BulkRows;
import io.arimadb.worker.chunk.ChunkService;
import io.arimadb.worker.chunk.ChunkStore;
import io.arimadb.worker.chunk.RedistributionWarmUp;
import io.arimadb.worker.chunk.SearchActivity;
import io.arimadb.worker.membership.WorkerMembership;
import io.grpc.BindableService;
import io.grpc.ServerInterceptors;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** One worker process: a machine's segments, with their blocks and chunks. */
public final class Worker implements AutoCloseable {

    private final FairExecutor executor =
            new FairExecutor("compute", Runtime.getRuntime().availableProcessors());
    private final MemoryBudget memoryBudget = MemoryBudget.createForProcess();
    private final BlockStore blockStore;
    private final BlockScrubber scrubber;
    private final int segmentCount;

    private final ChunkStore chunkStore;
    private final ChunkService chunkService;
    private final RpcChannels channels;
    private final RpcServer server;
    private final WorkerMembership membership;
    private final WorkerWarmUp warmUp;

    private Worker(WorkerConfig config) {
        segmentCount = config.segmentCount();

        List<Path> directories = IntStream.range(0, segmentCount)
                .mapToObj(index -> config.dataDirectory().resolve("segment-" + index))
                .toList();
        BlockStore blocks = new BlockStore(directories, config.diskBudgetBytes(), memoryBudget);
        blockStore = blocks;
        scrubber = new BlockScrubber(blocks);
        directories.forEach(Worker::deleteSpillFiles);
        chunkStore = new ChunkStore(config.memoryBudgetBytes());
        channels = new RpcChannels(config.tls());
        WorkerDirectory peers = new WorkerDirectory(channels);
        membership = new WorkerMembership(
                config.dataDirectory(),
                config.advertisedAddress(),
                channels,
                peers,
                this::getSegmentUsage,
                blocks::getLostBlockCount);
        TlsFiles tls = config.tls();
        chunkService = new ChunkService(
                chunkStore,
                blocks::open,
                bytes -> BlockService.runOnDiskThread(() -> blocks.write(bytes)),
                peers,
                executor,
                memoryBudget,
                tls == null
                        ? null
                        : new BulkRows.Config(
                                new NodeAddress(config.bindAddress().host(), config.bulkPort()),
                                tls,
                                membership::getWorkerId));
        SearchActivity activity = new SearchActivity();
        List<BindableService> services = List.of(
                membership.getWitness(),
                new BlockService(blocks, membership::getDiskId, peers, executor, memoryBudget),
                () -> ServerInterceptors.intercept(chunkService, activity));
        server = RpcServer.start(
                config.bindAddress().host(),
                config.bindAddress().port(),
                config.tls(),
                WorkerIdCheck.interceptServices(membership::getWorkerId, services));
        membership.joinCluster(config.coordinators());
        // Workers without TLS share one machine and often serve only short series, so they warm up on demand.
        warmUp = new WorkerWarmUp(
                config.tls() == null ? this::sumBlockBytes : () -> Long.MAX_VALUE,
                activity,
                chunkStore,
                new RedistributionWarmUp(config.tls(), executor, memoryBudget, chunkService::connectToPeer),
                peers);
    }

    /** Starts serving, and joins the cluster in the background. */
    public static Worker start(WorkerConfig config) {
        return new Worker(config);
    }

    /** Returns the bound RPC port, which the system chooses if the configured one is 0. */
    public int getPort() {
        return server.getPort();
    }

    public boolean isJoined() {
        return membership.isJoined();
    }

    public boolean isDecommissioned() {
        return membership.isDecommissioned();
    }

    @Override
    public void close() {
        warmUp.close();
        membership.close();
        server.close();
        chunkService.closeBulkTransport();
        channels.close();
        executor.close();
        chunkStore.close();
        scrubber.close();
        blockStore.close();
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
                        .build())
                .toList();
    }
}
