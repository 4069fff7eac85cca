package io.arimadb.coordinator.pass;

import static com.google.common.util.concurrent.MoreExecutors.directExecutor;

import com.google.common.collect.Lists;
import com.google.common.math.IntMath;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import io.arimadb.common.Blocking;
import io.arimadb.coordinator.chunk.Chunk;
import io.arimadb.coordinator.chunk.ChunkDispatcher;
import io.arimadb.coordinator.chunk.ReadResults;
import io.arimadb.coordinator.chunk.SeriesContext;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.model.series.TaskResult;
import io.arimadb.rpc.chunk.ChunkLimits;
import io.arimadb.rpc.chunk.ChunkMessages;
import io.arimadb.rpc.chunk.MergeNode;
import io.arimadb.rpc.chunk.MergeTree;
import io.arimadb.rpc.chunk.TaskMessages;
import io.arimadb.rpc.proto.BlockTarget;
import io.arimadb.rpc.proto.ChunkItem;
import io.arimadb.rpc.proto.ChunkItemResult;
import io.arimadb.rpc.proto.ChunkTaskMessage;
import io.arimadb.rpc.proto.PassId;
import io.arimadb.rpc.proto.PassInput;
import io.arimadb.rpc.proto.PeerRead;
import io.arimadb.rpc.proto.ProcessChunksRequest;
import io.arimadb.rpc.proto.RowsMessage;
import io.arimadb.rpc.proto.ValueSlice;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.rpc.scheduler.Clock;
import io.arimadb.rpc.scheduler.Scheduler;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.block.BlockEncoder;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Computes on the chunks of one series. Thread-safe. */
public record PassRunner(ChunkDispatcher dispatcher, SeriesContext context, ChunkSequence sequence, long epoch) {
    private static final AtomicLong PASS_SEQUENCE = new AtomicLong();

    /** A history of at least this length goes from worker to worker. The coordinator caches shorter ones. */
    static final int MIN_PEER_HISTORY_LENGTH = Integer.getInteger("arimadb.minPeerHistoryLength", 1 << 13);

    /** In a series of at least this many chunks, an evaluation's history above {@link ReadResults#SHORT_HISTORY_LENGTH} can go between workers too. */
    private static final int MIN_PEER_CHUNK_COUNT = 1024;

    /** Each run's history takes a call between workers, so a request with more runs carries them, unless later passes need them again. */
    private static final int MAX_PEER_RUN_COUNT = 2;

    /** One result for each task of a pass. */
    public record PassResult(List<TaskResult> results, PassReport report) {}

    private record Read(Chunk chunk, ChunkItem item) {}

    /** Runs all {@code tasks} in one scan of every chunk. Canceling the future cancels the pass. */
    public ListenableFuture<PassResult> startPass(List<PassTask> tasks) {
        return startPass(tasks, new MergeTree());
    }

    /** As {@link #startPass(List)}, for a pass that serves several users. It runs in the table's own queue on the workers. */
    public ListenableFuture<PassResult> startTablePass(List<PassTask> tasks) {
        return startPass(tasks, new MergeTree(), context.getTableQueueKey());
    }

    /** Runs {@code tasks} on the chunks that {@code tree} lacks, and adds their results to it. */
    ListenableFuture<PassResult> startPass(List<PassTask> tasks, MergeTree tree) {
        return startPass(tasks, tree, context.getQueueKey());
    }

    private ListenableFuture<PassResult> startPass(List<PassTask> tasks, MergeTree tree, String queueKey) {
        Clock clock = dispatcher.getScheduler().getClock();
        long startNanos = clock.getNanos();
        PassId passId = PassId.newBuilder()
                .setEpoch(epoch)
                .setSequence(PASS_SEQUENCE.incrementAndGet())
                .build();
        Handoffs handoffs = new Handoffs(tasks);
        int windowLength = tasks.stream().mapToInt(PassTask::windowLength).min().orElseThrow();

        int historyLength = getHistoryLength(tasks);
        HistoryWindow historyWindow = new HistoryWindow(
                tasks.getFirst().task().isEvaluation() && historyLength >= MIN_PEER_HISTORY_LENGTH,
                index -> findPeerReads(sequence.getFirstRowIndex(index), historyLength)
                        .isPresent());
        List<ChunkTaskMessage> taskMessages = toMessages(tasks);
        PassJob job = new PassJob(
                passId,
                sequence,
                handoffs,
                tasks.getFirst().task().isSummary(),
                windowLength,
                historyWindow,
                tree,
                (indexes, isHeld) ->
                        createRequest(tasks, taskMessages, handoffs, indexes, historyWindow::claimPeerRead, isHeld));
        return Futures.transform(
                Futures.transformAsync(
                        prefetchHistories(tasks, tree),
                        _ -> dispatcher.startJob(context, queueKey, job),
                        directExecutor()),
                retryCount -> {
                    MergeNode root = job.getRoot();
                    Duration duration = Duration.ofNanos(clock.getNanos() - startNanos);
                    Metrics.timer("arimadb.pass.duration").record(duration);
                    return new PassResult(
                            root.results(), new PassReport(root.chunkCount(), root.rowCount(), retryCount, duration));
                },
                directExecutor());
    }

    /**
     * Reads the short histories of a pass in one call to each worker, if most chunks need one, as after a load in time order. Each would
     * otherwise take a call of its own. The chunks cache the results.
     */
    private ListenableFuture<?> prefetchHistories(List<PassTask> tasks, MergeTree tree) {
        int historyLength = getHistoryLength(tasks);
        if (historyLength == 0
                || historyLength > Math.min(ReadResults.LONG_HISTORY_LENGTH, MIN_PEER_HISTORY_LENGTH - 1)
                || choosePeerHistoryLength(tasks, sequence.getChunks().size()) > 0) {
            return Futures.immediateVoidFuture();
        }
        List<Read> reads = new ArrayList<>();
        for (int index : dispatcher.listShortRunStarts(sequence.getChunks())) {
            if (!tree.containsChunks(index, 1)) {
                long endRowIndex = sequence.getFirstRowIndex(index);
                int readCount = chooseReadCount(endRowIndex, historyLength);
                if (readCount <= sequence.getChunkRowCount(index - 1)) {
                    reads.addAll(listReads(endRowIndex - readCount, readCount));
                }
            }
        }
        return dispatcher.startReads(context, Lists.transform(reads, Read::chunk), Lists.transform(reads, Read::item));
    }

    /** Returns a request for one task, whose long histories the worker reads from its peers where {@code readsFromPeers} holds. */
    ListenableFuture<ProcessChunksRequest.Builder> createTaskRequest(
            PassTask task, List<Integer> indexes, IntPredicate readsFromPeers) {
        List<PassTask> tasks = List.of(task);
        return createRequest(tasks, toMessages(tasks), new Handoffs(tasks), indexes, readsFromPeers, _ -> false);
    }

    /** Returns whether peers can supply all histories of a request for the ascending {@code indexes}. */
    boolean arePeerHistoriesHeld(List<Integer> indexes, int historyLength) {
        return listRunStarts(indexes)
                .allMatch(index -> findPeerReads(sequence.getFirstRowIndex(index), historyLength)
                        .isPresent());
    }

    public SeriesRows readRows(long firstRowIndex, int count) {
        return ChunkMessages.toRows(Blocking.awaitOrCancel(startRead(firstRowIndex, count)));
    }

    /** Has the workers store a task's output, one value per row, as blocks of (time, value) rows. */
    public List<WrittenBlock> writeOutputs(PassTask task, Supplier<BlockTarget> targetSupplier) {
        Scheduler scheduler = dispatcher.getScheduler();
        ListenableFuture<List<ChunkItemResult>> results = dispatcher.startItems(
                context,
                sequence.getChunks(),
                indexes -> Futures.transformAsync(
                        createTaskRequest(task, indexes, _ -> false),
                        request -> scheduler.startBlockingCall(() -> addOutputTargets(request, targetSupplier)),
                        directExecutor()));
        return Blocking.awaitOrCancel(results).stream()
                .flatMap(result -> result.getWrittenBlocksList().stream())
                .toList();
    }

    private ProcessChunksRequest.Builder addOutputTargets(
            ProcessChunksRequest.Builder request, Supplier<BlockTarget> targetSupplier) {
        ColumnType keyType = context.getSnapshot().schema().getTimeColumn().type();
        for (ChunkItem.Builder item : request.getItemsBuilderList()) {
            PassInput.Builder pass = item.getPassBuilder().setKeyTypeCode(keyType.getCode());
            for (int row = 0; row < sequence.getChunkRowCount(item.getIndex()); row += BlockEncoder.MAX_ROW_COUNT) {
                pass.addOutputTargets(targetSupplier.get());
            }
        }
        return request;
    }

    private ListenableFuture<List<RowsMessage>> startRead(long firstRowIndex, int count) {
        List<Read> reads = listReads(firstRowIndex, count);
        return Futures.transform(
                dispatcher.startReads(context, Lists.transform(reads, Read::chunk), Lists.transform(reads, Read::item)),
                results -> Lists.transform(results, ChunkItemResult::getRows),
                directExecutor());
    }

    private List<Read> listReads(long firstRowIndex, int count) {
        Objects.checkFromIndexSize(firstRowIndex, count, sequence.getRowCount());
        List<Read> reads = new ArrayList<>();
        long endRowIndex = firstRowIndex + count;
        for (long rowIndex = firstRowIndex; rowIndex < endRowIndex; ) {
            int chunkIndex = sequence.findChunkIndex(rowIndex);
            long sliceEnd = Math.min(endRowIndex, sequence.getFirstRowIndex(chunkIndex + 1));
            ValueSlice.Builder slice = ValueSlice.newBuilder()
                    .setFirstIndex((int) (rowIndex - sequence.getFirstRowIndex(chunkIndex)))
                    .setCount((int) (sliceEnd - rowIndex));
            ChunkItem item = sequence.getReference(chunkIndex)
                    .createItem()
                    .setRead(slice)
                    .build();
            reads.add(new Read(sequence.getChunks().get(chunkIndex), item));
            rowIndex = sliceEnd;
        }
        return reads;
    }

    /**
     * Returns a request for as many of {@code indexes} as fit in a message. Only the first chunk of each consecutive run
     * needs its history sent; the worker has the rest.
     */
    private ListenableFuture<ProcessChunksRequest.Builder> createRequest(
            List<PassTask> tasks,
            List<ChunkTaskMessage> taskMessages,
            Handoffs handoffs,
            List<Integer> indexes,
            IntPredicate readsFromPeers,
            Predicate<Chunk> isHeld) {
        ProcessChunksRequest.Builder request = ProcessChunksRequest.newBuilder().addAllTasks(taskMessages);
        int historyLength = getHistoryLength(tasks);
        int peerHistoryLength =
                choosePeerHistoryLength(tasks, listRunStarts(indexes).count());
        List<ListenableFuture<ChunkItem>> items = new ArrayList<>();
        long byteCount = 0;
        int previousIndex = -1;
        for (int index : indexes) {
            request.setMaxChunkRowCount(Math.max(request.getMaxChunkRowCount(), sequence.getChunkRowCount(index)));
            boolean hasPredecessor = index == previousIndex + 1;
            PassInput.Builder pass = PassInput.newBuilder()
                    .setFirstRowIndex(sequence.getFirstRowIndex(index))
                    .addAllChunkInputs(ChunkMessages.encodeArrays(handoffs.getInputs(index, hasPredecessor)));
            if (!hasPredecessor
                    && historyLength > 0
                    && sequence.getChunkRowCount(index - 1) >= historyLength
                    && isHeld.test(sequence.getChunks().get(index - 1))) {
                pass.setHistoryChunk(sequence.getReference(index - 1).view());
            }
            ChunkItem item = sequence.getReference(index)
                    .createItem()
                    .setIndex(index)
                    .setPass(pass)
                    .build();
            int sentHistoryLength = hasPredecessor || pass.hasHistoryChunk() ? 0 : historyLength;
            if (sentHistoryLength == 0) {
                items.add(Futures.immediateFuture(item));
            } else if (peerHistoryLength > 0 && readsFromPeers.test(index)) {
                items.add(addPeerReads(item, peerHistoryLength));
            } else {
                items.add(addHistory(item, historyLength));
            }
            byteCount += item.getSerializedSize() + (long) sentHistoryLength * SeriesRows.BYTES_PER_ROW;
            if (byteCount >= ChunkLimits.TARGET_MESSAGE_BYTES) {
                break;
            }
            previousIndex = index;
        }
        return Futures.transform(Scheduler.collectResults(items), request::addAllItems, directExecutor());
    }

    private static List<ChunkTaskMessage> toMessages(List<PassTask> tasks) {
        return tasks.stream().map(task -> TaskMessages.toMessage(task.task())).toList();
    }

    /**
     * Returns how many rows a worker with {@code runCount} runs of chunks reads from its peers and caches for each history, or 0 if the request carries them.
     * The histories of a warm pass would be most of what the coordinator sends to a large cluster. Short chunks would need several reads each.
     */
    private int choosePeerHistoryLength(List<PassTask> tasks, long runCount) {
        int historyLength = getHistoryLength(tasks);
        if (historyLength >= MIN_PEER_HISTORY_LENGTH) {
            return historyLength;
        }
        boolean readsFromPeers = tasks.stream().anyMatch(task -> task.task().isRepeated())
                ? historyLength >= ReadResults.SHORT_HISTORY_LENGTH
                : tasks.getFirst().task().isEvaluation()
                        && historyLength > ReadResults.SHORT_HISTORY_LENGTH
                        && sequence.getChunks().size() >= MIN_PEER_CHUNK_COUNT
                        && runCount <= MAX_PEER_RUN_COUNT;
        return readsFromPeers && sequence.getRowCount() / sequence.getChunks().size() >= MIN_PEER_HISTORY_LENGTH
                ? chooseReadCount(Long.MAX_VALUE, historyLength)
                : 0;
    }

    /** Returns those of the ascending {@code indexes} that do not follow their predecessor. */
    private static IntStream listRunStarts(List<Integer> indexes) {
        return IntStream.range(0, indexes.size())
                .filter(i -> i == 0 || indexes.get(i - 1) != indexes.get(i) - 1)
                .map(indexes::get);
    }

    private static int getHistoryLength(List<PassTask> tasks) {
        return tasks.stream()
                .mapToInt(task -> getHistoryLength(task.task()))
                .max()
                .orElse(0);
    }

    /** Rounds an evaluation's long history up, so that evaluations at other coefficients find it in the worker's cache. */
    static int getHistoryLength(ChunkTask task) {
        return task.isEvaluation() && task.historyLength() >= MIN_PEER_HISTORY_LENGTH
                ? IntMath.ceilingPowerOfTwo(task.historyLength())
                : task.historyLength();
    }

    /** Sends the history itself if part of it has no live holder. */
    private ListenableFuture<ChunkItem> addPeerReads(ChunkItem item, int historyLength) {
        return findPeerReads(item.getPass().getFirstRowIndex(), historyLength)
                .map(reads -> Futures.immediateFuture(item.toBuilder()
                        .setPass(item.getPass().toBuilder().addAllHistoryReads(reads))
                        .build()))
                .orElseGet(() -> addHistory(item, historyLength));
    }

    private Optional<List<PeerRead>> findPeerReads(long endRowIndex, int historyLength) {
        int count = (int) Math.min(endRowIndex, historyLength);
        List<PeerRead> peerReads = new ArrayList<>();
        for (Read read : listReads(endRowIndex - count, count)) {
            Optional<Integer> holderId = dispatcher.findHolder(read.chunk());
            if (holderId.isEmpty()) {
                return Optional.empty();
            }
            peerReads.add(PeerRead.newBuilder()
                    .setWorkerId(holderId.get())
                    .setItem(read.item())
                    .build());
        }
        return Optional.of(peerReads);
    }

    private static int chooseReadCount(long endRowIndex, int historyLength) {
        return (int) Math.min(endRowIndex, ReadResults.roundHistoryLength(historyLength));
    }

    private ListenableFuture<ChunkItem> addHistory(ChunkItem item, int historyLength) {
        long endRowIndex = item.getPass().getFirstRowIndex();
        int readCount = chooseReadCount(endRowIndex, historyLength);
        return Futures.transform(
                startRead(endRowIndex - readCount, readCount),
                parts -> item.toBuilder()
                        .setPass(
                                item.getPass().toBuilder().addAllHistory(ChunkMessages.sliceTail(parts, historyLength)))
                        .build(),
                directExecutor());
    }
}
