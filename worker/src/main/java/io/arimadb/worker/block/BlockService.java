package io.arimadb.worker.block;

import com.google.common.collect.Lists;
import com.google.protobuf.UnsafeByteOperations;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.BudgetedCache;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.FairExecutor;
import io.arimadb.common.MemoryBudget;
import io.arimadb.common.WorkingMemory;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.block.BlockWriter;
import io.arimadb.rpc.proto.Acknowledgement;
import io.arimadb.rpc.proto.AggregateBlocksRequest;
import io.arimadb.rpc.proto.AggregateBlocksResponse;
import io.arimadb.rpc.proto.BlockAggregate;
import io.arimadb.rpc.proto.BlockData;
import io.arimadb.rpc.proto.BlockIdList;
import io.arimadb.rpc.proto.BlockIdMessage;
import io.arimadb.rpc.proto.BlockPart;
import io.arimadb.rpc.proto.BlockServiceGrpc;
import io.arimadb.rpc.proto.CompactBlocksRequest;
import io.arimadb.rpc.proto.CopyBlockRequest;
import io.arimadb.rpc.proto.GenerateBlocksRequest;
import io.arimadb.rpc.proto.ListBlocksRequest;
import io.arimadb.rpc.proto.ProbeBlockRequest;
import io.arimadb.rpc.proto.ProbeBlockResponse;
import io.arimadb.rpc.proto.ScanBlockRequest;
import io.arimadb.rpc.proto.ScanBlockResponse;
import io.arimadb.rpc.proto.VisibleBlock;
import io.arimadb.rpc.proto.WriteStatus;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.Tombstones;
import io.arimadb.storage.block.Block;
import io.arimadb.worker.block.generator.BlockGenerator;
import io.grpc.Context;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/** The gRPC handlers of blocks.proto. */
public final class BlockService extends BlockServiceGrpc.BlockServiceImplBase {
    private static final String SCAN_QUEUE_KEY = "block scans";

    private static final Duration LEASE_TIMEOUT = Duration.ofSeconds(5);

    /** Each keeps a platform thread and its gRPC state, however small its block. */
    private static final int MAX_ABANDONED_CALL_COUNT = 256;

    private static final ExecutorService DISK_THREADS = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("block-io-", 0).daemon().factory());

    private final BlockStore store;
    private final FairExecutor executor;
    private final MemoryBudget budget;
    private final BlockReceiver receiver;
    private final BlockReplicator replicator;
    private final BlockCompactor compactor;
    private final BlockGenerator generator;
    private final BudgetedCache tombstoneCache;
    private final Map<Context, Long> bytesByRunningWrite = new ConcurrentHashMap<>();

    /** Repeated listings of a stalled disk would otherwise each keep a platform thread. */
    private final Semaphore listingPermit = new Semaphore(1);

    public BlockService(
            BlockStore store,
            Supplier<String> diskId,
            WorkerDirectory workers,
            FairExecutor executor,
            MemoryBudget budget) {
        this(store, diskId, workers, executor, budget, (_, _) -> Optional.empty());
    }

    /** {@code bulkReader} returns the file of a worker's block, or empty if it has to come through gRPC. */
    public BlockService(
            BlockStore store,
            Supplier<String> diskId,
            WorkerDirectory workers,
            FairExecutor executor,
            MemoryBudget budget,
            BiFunction<Integer, BlockId, Optional<byte[]>> bulkReader) {
        this.budget = budget;
        this.store = store;
        this.executor = executor;
        BlockWriter writer = new BlockWriter(workers);
        receiver = new BlockReceiver(
                budget,
                () -> LEASE_TIMEOUT,
                (bytes, keepsDiskReserve) -> runDiskCall(bytes.length, () -> store.write(bytes, keepsDiskReserve)));
        replicator = new BlockReplicator(store, diskId, workers, budget, bulkReader);
        compactor = new BlockCompactor(store, replicator, writer, executor, budget);
        generator = new BlockGenerator(writer, executor, budget);
        tombstoneCache = new BudgetedCache(budget, "the tombstones of scans", budget.getMaxShareBytes() / 8);
    }

    @Override
    public void writeBlock(BlockData request, StreamObserver<Acknowledgement> observer) {
        long byteCount = 2L * request.getData().size();
        // The message has arrived, and its sender may be this worker, holding a reservation. So this must not wait.
        try (var _ = budget.chargeBytes("(transfers)", "receiving a block", byteCount)) {
            RpcCalls.respond(observer, () -> {
                runDiskCall(
                        byteCount, () -> store.write(request.getData().toByteArray(), request.getKeepsDiskReserve()));
                return Acknowledgement.getDefaultInstance();
            });
        }
    }

    @Override
    public StreamObserver<BlockPart> streamBlock(StreamObserver<WriteStatus> observer) {
        return receiver.startCall(observer);
    }

    @Override
    public void readBlock(BlockIdMessage request, StreamObserver<BlockData> observer) {
        BlockId id = BlockMessages.fromMessage(request);
        // The caller holds a reservation on its own worker, so two workers that waited here could deadlock.
        try (var _ = budget.chargeBytes("(transfers)", "sending a block", store.getByteCount(id))) {
            var _ = WorkingMemory.PROCESS.callWithBytes(store.getByteCount(id), () -> {
                RpcCalls.respond(observer, () -> readBlockData(id));
                return id;
            });
        }
    }

    private BlockData readBlockData(BlockId id) {
        Block block = store.open(id);
        block.verifyPages();
        return BlockData.newBuilder()
                .setData(UnsafeByteOperations.unsafeWrap(block.toByteArray()))
                .build();
    }

    @Override
    public void copyBlock(CopyBlockRequest request, StreamObserver<Acknowledgement> observer) {
        acknowledgeAfter(
                observer,
                () -> replicator.copyBlock(
                        BlockMessages.fromMessage(request.getId()),
                        request.getSourceWorkerIdsList(),
                        request.getKeepsDiskReserve()));
    }

    @Override
    public void scanBlock(ScanBlockRequest request, StreamObserver<ScanBlockResponse> observer) {
        RpcCalls.respondInterruptibly(
                observer,
                () -> executor.call(
                        SCAN_QUEUE_KEY,
                        () -> findTombstones(request)
                                .map(tombstones ->
                                        BlockQueries.scanBlock(openBlock(request.getBlock()), tombstones, request))
                                .orElse(ScanBlockResponse.getDefaultInstance())));
    }

    @Override
    public void aggregateBlocks(AggregateBlocksRequest request, StreamObserver<AggregateBlocksResponse> observer) {
        Tombstones tombstones = BlockMessages.fromMessage(request.getTombstones());
        List<Callable<BlockAggregate>> tasks = Lists.transform(request.getBlocksList(), message -> () -> {
            Block block = openBlock(message);
            return BlockQueries.aggregateBlock(
                    block, BlockMessages.getDeletedKeys(block, message, tombstones), request);
        });
        // Each call has its own queue, so that a small table does not wait for a large one.
        RpcCalls.respondInterruptibly(
                observer,
                () -> AggregateBlocksResponse.newBuilder()
                        .addAllBlocks(executor.callAll(observer, tasks))
                        .build());
    }

    @Override
    public void probeBlock(ProbeBlockRequest request, StreamObserver<ProbeBlockResponse> observer) {
        RpcCalls.respondInterruptibly(
                observer,
                () -> executor.call(
                        SCAN_QUEUE_KEY, () -> BlockQueries.probeBlock(openBlock(request.getBlock()), request)));
    }

    @Override
    public void compactBlocks(CompactBlocksRequest request, StreamObserver<WrittenBlock> observer) {
        RpcCalls.respondInterruptibly(observer, () -> compactor.compactBlocks(request));
    }

    @Override
    public void generateBlocks(GenerateBlocksRequest request, StreamObserver<WrittenBlock> observer) {
        RpcCalls.streamInterruptibly(observer, () -> generator.generateBlocks(request, observer::onNext));
    }

    @Override
    public void listBlocks(ListBlocksRequest request, StreamObserver<BlockIdList> observer) {
        RpcCalls.respondInterruptibly(observer, () -> {
            listingPermit.acquire();
            Blocking.await(DISK_THREADS.submit(() -> {
                try {
                    store.refreshIndex();
                } finally {
                    listingPermit.release();
                }
            }));
            return replicator.listBlocks();
        });
    }

    @Override
    public void deleteBlocks(BlockIdList request, StreamObserver<Acknowledgement> observer) {
        acknowledgeAfter(observer, () -> replicator.deleteBlocks(request));
    }

    private Optional<Tombstones> findTombstones(ScanBlockRequest request) {
        if (request.getTombstonesId().isEmpty()) {
            return Optional.of(BlockMessages.fromMessage(request.getTombstones()));
        }
        if (!request.hasTombstones()) {
            return tombstoneCache.findValue(request.getTombstonesId()).map(Tombstones.class::cast);
        }
        return Optional.of((Tombstones) tombstoneCache.getValue(
                request.getTombstonesId(),
                Tombstones.BYTES_PER_TOMBSTONE * request.getTombstones().getVersionsCount(),
                () -> BlockMessages.fromMessage(request.getTombstones())));
    }

    private Block openBlock(VisibleBlock block) {
        return store.open(BlockMessages.getBlockId(block));
    }

    /**
     * Runs {@code action} on a platform thread. File I/O on a virtual thread occupies its carrier, and on one core a slow
     * fsync would then delay every other request and the heartbeats. It ignores an interruption, so that the
     * caller's reservation lasts as long as the action's memory.
     */
    public static void runOnDiskThread(Runnable action) {
        CompletableFuture<Void> operation = CompletableFuture.runAsync(action, DISK_THREADS);
        operation.exceptionally(_ -> null).join();
        Blocking.await(operation);
    }

    private void acknowledgeAfter(StreamObserver<Acknowledgement> observer, Runnable action) {
        RpcCalls.respond(observer, () -> {
            runDiskCall(0, action);
            return Acknowledgement.getDefaultInstance();
        });
    }

    /** Senders bound the calls that they wait for. Those that they have given up stay here until the disk completes them. */
    private void runDiskCall(long byteCount, Runnable action) {
        LongSummaryStatistics abandonedBytes = bytesByRunningWrite.entrySet().stream()
                .filter(write -> write.getKey().isCancelled())
                .mapToLong(Map.Entry::getValue)
                .summaryStatistics();
        if (abandonedBytes.getSum() > budget.getMaxStepBytes()
                || abandonedBytes.getCount() > MAX_ABANDONED_CALL_COUNT) {
            throw new ArimadbException(
                    ErrorCode.UNAVAILABLE,
                    "a worker's disk is stalled or too slow: its %d abandoned writes hold %d bytes of heap, and the limits are %d writes and %d bytes"
                            .formatted(
                                    abandonedBytes.getCount(),
                                    abandonedBytes.getSum(),
                                    MAX_ABANDONED_CALL_COUNT,
                                    budget.getMaxStepBytes()));
        }
        Context call = Context.current();
        bytesByRunningWrite.put(call, byteCount);
        try {
            runOnDiskThread(action);
        } finally {
            bytesByRunningWrite.remove(call);
        }
    }
}
