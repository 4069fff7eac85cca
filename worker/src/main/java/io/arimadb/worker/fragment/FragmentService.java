package io.arimadb.worker.fragment;

import com.google.common.collect.Lists;
import com.google.protobuf.UnsafeByteOperations;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.BudgetedCache;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.FairExecutor;
import io.arimadb.common.MemoryBudget;
import io.arimadb.common.Priority;
import io.arimadb.common.TimeSlicer;
import io.arimadb.expression.SqlLimits;
import io.arimadb.expression.vector.BatchCodec;
import io.arimadb.expression.vector.VectorBatch;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.block.BlockWriter;
import io.arimadb.rpc.fragment.OperatorMessages;
import io.arimadb.rpc.fragment.SpoolReader;
import io.arimadb.rpc.fragment.UnreadableSpoolException;
import io.arimadb.rpc.proto.Acknowledgement;
import io.arimadb.rpc.proto.BlockTarget;
import io.arimadb.rpc.proto.BroadcastMessage;
import io.arimadb.rpc.proto.FragmentServiceGrpc;
import io.arimadb.rpc.proto.FragmentTask;
import io.arimadb.rpc.proto.FragmentTaskResult;
import io.arimadb.rpc.proto.OperatorMessage;
import io.arimadb.rpc.proto.ReadSpoolRequest;
import io.arimadb.rpc.proto.ReleaseFragmentDataRequest;
import io.arimadb.rpc.proto.SpoolData;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.block.EncodedBlock;
import io.arimadb.worker.block.BlockService;
import io.arimadb.worker.block.BlockStore;
import io.arimadb.worker.fragment.operator.BatchSource;
import io.arimadb.worker.fragment.operator.BroadcastTable;
import io.arimadb.worker.fragment.operator.OperatorFactory;
import io.arimadb.worker.fragment.operator.TaskMemory;
import io.grpc.stub.StreamObserver;
import io.micrometer.core.instrument.Metrics;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneId;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** The gRPC handlers of fragments.proto. */
public final class FragmentService extends FragmentServiceGrpc.FragmentServiceImplBase implements AutoCloseable {
    /** All statements of a priority share one queue and one user, so together they get the processor time and the memory of one search. */
    private static final String WORK_KEY = "(fragments)";

    private static final String BATCH_WORK_KEY = Priority.BATCH.toQueueKey(WORK_KEY);

    /** A task returns to its I/O this often. */
    private static final long STEP_NANOS = Duration.ofMillis(10).toNanos();

    /** A broadcast's hash table, its sorted row indexes, and the rows. */
    private static final int BROADCAST_HEAP_FACTOR = 3;

    private final BlockStore blocks;
    private final WorkerDirectory workers;
    private final FairExecutor executor;
    private final TimeSlicer slicer;
    private final MemoryBudget budget;
    private final SpoolStore spools;
    private final BudgetedCache broadcasts;

    /** @param directories those of the segments, which also hold the spools */
    public FragmentService(
            BlockStore blocks,
            List<Path> directories,
            WorkerDirectory workers,
            FairExecutor executor,
            MemoryBudget budget) {
        this.blocks = blocks;
        this.workers = workers;
        this.executor = executor;
        slicer = new TimeSlicer(executor);
        this.budget = budget;
        spools = new SpoolStore(
                directories,
                () -> blocks.getBudgetBytes()
                        - IntStream.range(0, directories.size())
                                .mapToLong(blocks::getUsedBytes)
                                .sum(),
                budget);
        broadcasts = new BudgetedCache(budget, "the broadcasts of joins", getMaxBroadcastBytes(budget));
    }

    private static long getMaxBroadcastBytes(MemoryBudget budget) {
        return budget.getMaxShareBytes() / 2;
    }

    @Override
    public void runFragmentTask(FragmentTask request, StreamObserver<FragmentTaskResult> observer) {
        RpcCalls.respondInterruptibly(observer, () -> {
            try {
                return runTask(request);
            } catch (UnreadableSpoolException e) {
                return FragmentTaskResult.newBuilder()
                        .setUnreadableWorkerId(e.getWorkerId())
                        .build();
            }
        });
    }

    @Override
    public void storeBroadcast(BroadcastMessage request, StreamObserver<Acknowledgement> observer) {
        RpcCalls.respondInterruptibly(observer, () -> {
            SqlLimits.checkLimit(
                    "the bytes of a worker's heap for the smaller sides of a query's joins",
                    BROADCAST_HEAP_FACTOR * request.getTotalHeapBytes(),
                    getMaxBroadcastBytes(budget));
            var _ = broadcasts.getValue(
                    request.getId(),
                    BROADCAST_HEAP_FACTOR * request.getHeapBytes(),
                    () -> executor.call(
                            WORK_KEY,
                            () -> new BroadcastTable(
                                    new BatchCodec()
                                            .decodeFrame(ByteBuffer.wrap(
                                                    request.getFrame().toByteArray())),
                                    request.getKeyCount())));
            return Acknowledgement.getDefaultInstance();
        });
    }

    @Override
    public void readSpool(ReadSpoolRequest request, StreamObserver<SpoolData> observer) {
        // The caller holds a reservation on its own worker, so two workers that waited here could deadlock.
        long byteCount = request.getByteCountsList().stream()
                .mapToLong(Integer::longValue)
                .sum();
        try (var _ = budget.chargeBytes("(transfers)", "sending a spool", byteCount)) {
            RpcCalls.respond(
                    observer,
                    () -> SpoolData.newBuilder()
                            .setData(UnsafeByteOperations.unsafeWrap(readLocalSpool(request)))
                            .build());
        }
    }

    @Override
    public void releaseFragmentData(ReleaseFragmentDataRequest request, StreamObserver<Acknowledgement> observer) {
        RpcCalls.respond(observer, () -> {
            broadcasts.removeValues(request.getIdsList()::contains);
            BlockService.runOnDiskThread(() -> request.getIdsList().forEach(spools::releaseSpool));
            return Acknowledgement.getDefaultInstance();
        });
    }

    @Override
    public void close() {
        slicer.close();
        spools.close();
        broadcasts.close();
    }

    /** Starts the task again while it runs short of memory, unless it has used the id of a block. */
    private FragmentTaskResult runTask(FragmentTask task) {
        Object workKey = task.getIsBatch() ? BATCH_WORK_KEY : WORK_KEY;
        AtomicBoolean hasWrittenBlock = new AtomicBoolean();
        long minBytes = 0;
        while (true) {
            try (TaskMemory memory = new TaskMemory(budget, workKey)) {
                return executeTask(task, workKey, memory, minBytes, (block, target) -> {
                    hasWrittenBlock.set(true);
                    return writeBlock(block, target, task.getWorkerId());
                });
            } catch (TaskMemory.ShortageException e) {
                if (hasWrittenBlock.get()) {
                    throw e;
                }
                minBytes = e.getRequestedBytes();
            }
        }
    }

    private FragmentTaskResult executeTask(
            FragmentTask task,
            Object workKey,
            TaskMemory memory,
            long minBytes,
            BiFunction<EncodedBlock, BlockTarget, WrittenBlock> blockWriter) {
        SeriesKeys series = task.getBlockOutput().hasSeries()
                ? new SeriesKeys(
                        task.getBlockOutput().getSeries(), task.getBlockOutput().getKeyColumnIndex())
                : null;
        TaskInput input = switch (task.getInputCase()) {
            case BLOCK_INPUT ->
                new BlockScanInput(
                        blocks.open(
                                BlockMessages.getBlockId(task.getBlockInput().getBlock())),
                        task.getBlockInput());
            case COPY_FRAME_INPUT -> new CopyFrameSource(task.getCopyFrameInput(), series);
            default -> new SpoolInput(openReader(task), task.getExchangeInput());
        };
        TaskOutput output = task.hasSpoolOutput()
                ? new PartitionedOutput(spools, task.getSpoolOutput())
                : new TableOutput(blockWriter, task.getBlockOutput(), series, /* hasIds= */ !task.hasCopyFrameInput());
        OperatorFactory factory = new OperatorFactory(
                ZoneId.of(task.getTimeZone()),
                Lists.transform(task.getBroadcastIdsList(), this::getBroadcast),
                task.getExchangeInput().getHeapBytes(),
                task.getStreamsWindowTexts(),
                memory);
        BatchSource rows = input;
        for (OperatorMessage operator : task.getOperatorsList()) {
            rows = factory.createOperator(OperatorMessages.fromMessage(operator), rows);
        }
        long fixedBytes = input.estimateBytes() + output.estimateFixedBytes();
        memory.reserveInitialBytes(
                input.estimateBytes() + factory.estimateBytes() + output.estimateBytes(),
                Math.max(minBytes, fixedBytes));
        memory.addBytes(fixedBytes);
        runSteps(workKey, input, new BatchSplitter(rows), output, memory.trackBuffer());
        Metrics.counter("arimadb.fragment.tasks").increment();
        return output.createResult().toBuilder()
                .setMaxInputBytes(TaskMemory.getMaxInputBytes(budget))
                .build();
    }

    private SpoolReader openReader(FragmentTask task) {
        return new SpoolReader(
                workers.getScheduler(),
                (workerId, request) -> workerId == task.getWorkerId()
                        ? readLocalSpool(request)
                        : SpoolReader.readRemoteSpool(workers, workerId, request),
                task.getExchangeInput().getPartitions());
    }

    private ByteBuffer readLocalSpool(ReadSpoolRequest request) {
        ByteBuffer data = ByteBuffer.allocate(
                request.getByteCountsList().stream().mapToInt(Integer::intValue).sum());
        BlockService.runOnDiskThread(() -> spools.getSpool(request.getSpoolId()).readRanges(request, data));
        return data.flip();
    }

    private WrittenBlock writeBlock(EncodedBlock block, BlockTarget target, int workerId) {
        return new BlockWriter(workers)
                .write(
                        block,
                        target,
                        workerId,
                        () -> BlockService.runOnDiskThread(
                                () -> blocks.write(block.bytes(), target.getKeepsDiskReserve())));
    }

    /** Alternates between computing in time slices, since one batch can take hours, and I/O on the calling thread. */
    private void runSteps(
            Object workKey, TaskInput input, BatchSource rows, TaskOutput output, LongConsumer outputListener) {
        boolean isFinished = false;
        while (!isFinished) {
            input.fetchBatches();
            isFinished = slicer.call(workKey, () -> runStep(input, rows, output, outputListener));
            if (output.needsWrite() && !output.writeEncodedRows()) {
                return;
            }
        }
    }

    /** Returns whether all rows are encoded. */
    private static boolean runStep(TaskInput input, BatchSource rows, TaskOutput output, LongConsumer outputListener) {
        long startNanos = System.nanoTime();
        do {
            VectorBatch batch = rows.readBatch();
            if (batch == null) {
                output.encodeBufferedRows();
                return true;
            }
            if (batch.getRowCount() > 0) {
                output.acceptBatch(batch);
                outputListener.accept(output.getRowBytes());
            }
        } while (input.isReady() && !output.needsWrite() && System.nanoTime() - startNanos < STEP_NANOS);
        return false;
    }

    private BroadcastTable getBroadcast(String id) {
        return (BroadcastTable)
                broadcasts
                        .findValue(id)
                        .orElseThrow(
                                () -> new ArimadbException(
                                        ErrorCode.OUT_OF_MEMORY,
                                        "a worker has no memory for the smaller side of a join; give it a larger heap, or SET min_fragment_rows = -1"));
    }
}
