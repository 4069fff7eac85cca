package io.arimadb.worker.chunk;

import com.google.common.primitives.Longs;
import io.arimadb.common.BudgetedCache;
import io.arimadb.common.FairExecutor;
import io.arimadb.common.MemoryBudget;
import io.arimadb.common.TaskGroup;
import io.arimadb.model.gaps.GridStatistics;
import io.arimadb.model.series.ChunkChain;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.model.series.TaskInput;
import io.arimadb.rpc.block.BlockWriter;
import io.arimadb.rpc.chunk.ChunkMessages;
import io.arimadb.rpc.chunk.GridMessages;
import io.arimadb.rpc.chunk.MergeNode;
import io.arimadb.rpc.chunk.TaskMessages;
import io.arimadb.rpc.proto.ChunkId;
import io.arimadb.rpc.proto.ChunkItem;
import io.arimadb.rpc.proto.ChunkItemResult;
import io.arimadb.rpc.proto.PartialSumMessage;
import io.arimadb.rpc.proto.PassInput;
import io.arimadb.rpc.proto.ProcessChunksRequest;
import io.arimadb.rpc.proto.ProcessChunksResponse;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.block.BlockEncoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Executes one {@link ProcessChunksRequest}. A position is an index into the request's items. */
final class ChunkProcessor {
    /** A request waits only for requests that are running, and its caller can cancel it, so this is a safeguard. */
    private static final Duration QUEUE_TIMEOUT = Duration.ofHours(1);

    private static final int MAX_LOOKUP_ROW_COUNT = 1 << 15;

    private final ChunkStore store;
    private final BudgetedCache statistics;
    private final FairExecutor executor;
    private final Preemptions.Progress progress;
    private final BlockWriter blockWriter;
    private final ProcessChunksRequest request;
    private final List<ChunkTask> tasks;
    private final int historyLength;

    ChunkProcessor(
            ChunkStore store,
            BudgetedCache statistics,
            FairExecutor executor,
            Preemptions.Progress progress,
            BlockWriter blockWriter,
            ProcessChunksRequest request) {
        this.store = store;
        this.statistics = statistics;
        this.executor = executor;
        this.progress = progress;
        this.blockWriter = blockWriter;
        this.request = request;
        this.tasks = request.getTasksList().stream().map(TaskMessages::toTask).toList();
        this.historyLength =
                tasks.stream().mapToInt(ChunkTask::historyLength).max().orElse(0);
    }

    /** Waits until {@code reservation} covers the work and its response, which it splits to fit {@code targetBytes}. */
    ProcessChunksResponse process(MemoryBudget.Reservation reservation, long targetBytes) {
        // One more than can run keeps the executor's queue from becoming empty.
        int concurrency = executor.getThreadCount() + 1;
        if (!tasks.isEmpty()) {
            int rowCount = request.getMaxChunkRowCount();
            RequestSize size = RequestSize.estimate(
                    tasks,
                    request.getItemsCount(),
                    rowCount,
                    concurrency,
                    targetBytes,
                    request.getPartialSumsCount() == 0);
            reservation.resize(size.byteCount(), QUEUE_TIMEOUT);
            concurrency = size.concurrency();
        }
        ResponseCollector collector = new ResponseCollector(request.getSegmentBoundariesList());
        ChunkItem firstItem = request.getItems(0);
        if (!firstItem.hasPass()) {
            processChains(collector, concurrency, chain -> {
                int position = chain.getFirst();
                Optional<ChunkItemResult> result = isLookup(request.getItems(position))
                        ? inspectChunk(position)
                        : executor.call(request.getQueueKey(), () -> inspectChunk(position));
                result.ifPresent(collector::addResult);
            });
        } else if (firstItem.getPass().getOutputTargetsCount() > 0) {
            for (int position = 0; position < request.getItemsCount(); position++) {
                writeOutputs(position).ifPresent(collector::addResult);
            }
        } else if (request.getPartialSumsCount() > 0) {
            storePartialSums(collector, concurrency);
        } else if (request.getIsPreemptible()) {
            processChains(
                    collector,
                    concurrency,
                    chain -> runUnlessPreempted(chain.getFirst()).ifPresent(collector::addNode));
        } else {
            processChains(collector, concurrency, chain -> runChain(chain, collector));
        }
        ProcessChunksResponse.Builder response = collector.createResponse().setPassId(request.getPassId());
        request.getItemsList().stream()
                .filter(item -> !store.containsChunk(item.getView().getId()))
                .forEach(item -> response.addMissingIndexes(item.getIndex()));
        return response.build();
    }

    /**
     * Returns the item that follows this request's last, with the history that it needs to begin another request. Returns
     * empty if it takes a state from its predecessor.
     */
    Optional<ChunkItem> prepareNextItem(ChunkItem item) {
        if (!item.hasPass() || request.getItemsList().getLast().getIndex() != item.getIndex() - 1) {
            return Optional.of(item);
        }
        if (tasks.stream().anyMatch(task -> task.groups().isChained(item.getIndex()))) {
            return Optional.empty();
        }
        return historyLength == 0
                ? Optional.of(item)
                : readHistory(item, request.getItemsCount())
                        .map(history -> item.toBuilder()
                                .setPass(item.getPass().toBuilder().addHistory(ChunkMessages.toMessage(history)))
                                .build());
    }

    /**
     * Starts with the chunks in memory, which loading the others could evict. Once the response is full, the remaining
     * items are left to the coordinator's next request.
     */
    private void processChains(ResponseCollector collector, int concurrency, Consumer<List<Integer>> operation) {
        Map<Boolean, List<List<Integer>>> chainsByResidence = (request.getIsPreemptible()
                        ? Preemptions.orderFromMiddle(listChains())
                        : listChains())
                .stream()
                        .collect(Collectors.partitioningBy(chain -> store.isInMemory(
                                request.getItems(chain.getFirst()).getView())));
        List<List<Integer>> chains = new ArrayList<>(chainsByResidence.getOrDefault(true, List.of()));
        chains.addAll(chainsByResidence.getOrDefault(false, List.of()));
        TaskGroup.mapConcurrently(chains, concurrency, chain -> {
            if (!collector.isFull()) {
                operation.accept(chain);
            }
            return chain;
        });
    }

    /** Computes the partial sums that are not stored yet. One with a missing chunk stays incomplete. */
    private void storePartialSums(ResponseCollector collector, int concurrency) {
        PartialSums partialSums = new PartialSums(statistics);
        Map<Integer, PartialSums.Accumulator> accumulatorsByPosition = new LinkedHashMap<>();
        int firstPosition = 0;
        for (PartialSumMessage sum : request.getPartialSumsList()) {
            if (partialSums.findSums(sum.getId()).isPresent()) {
                collector.addStoredSum(sum.getId());
            } else if (firstPosition + sum.getItemCount() <= request.getItemsCount()) {
                List<ChunkId> chunkIds =
                        request.getItemsList().subList(firstPosition, firstPosition + sum.getItemCount()).stream()
                                .map(item -> item.getView().getId())
                                .toList();
                PartialSums.Accumulator accumulator =
                        partialSums.new Accumulator(sum, chunkIds, collector::addStoredSum);
                for (int i = 0; i < sum.getItemCount(); i++) {
                    accumulatorsByPosition.put(firstPosition + i, accumulator);
                }
            } else if (firstPosition == 0) {
                // The items were cut to those that fit in memory together, and another request would fare no better.
                collector.addFailedSum(sum.getId());
            }
            firstPosition += sum.getItemCount();
        }
        TaskGroup.mapConcurrently(
                List.copyOf(accumulatorsByPosition.entrySet()),
                concurrency,
                entry -> executor.call(request.getQueueKey(), () -> {
                    runTasks(
                                    entry.getKey(),
                                    new ChunkChain(),
                                    (_, node) -> node.results().getFirst().sums())
                            .ifPresent(entry.getValue()::addSums);
                    return entry;
                }));
    }

    /** Cuts the positions into lists in which each chunk takes a state from the one before. */
    private List<List<Integer>> listChains() {
        List<List<Integer>> chains = new ArrayList<>();
        for (int position = 0; position < request.getItemsCount(); position++) {
            int index = request.getItems(position).getIndex();
            if (position == 0
                    || request.getItems(position - 1).getIndex() != index - 1
                    || tasks.stream().noneMatch(task -> task.groups().isChained(index))) {
                chains.add(new ArrayList<>());
            }
            chains.getLast().add(position);
        }
        return chains;
    }

    /** A chunk that waits in the executor's queue has not begun, so a preemption still leaves it out. */
    private Optional<MergeNode> runUnlessPreempted(int position) {
        return progress.isStopped()
                ? Optional.empty()
                : executor.call(
                        request.getQueueKey(),
                        () -> progress.callChunk(() -> runTasks(position, new ChunkChain(), (_, node) -> node)));
    }

    /** Stops at a missing chunk. The last chunk that ran returns its state, from which another request continues. */
    private void runChain(List<Integer> positions, ResponseCollector collector) {
        ChunkChain chain = new ChunkChain();
        MergeNode previous = null;
        for (int position : positions) {
            Optional<MergeNode> node =
                    executor.call(request.getQueueKey(), () -> runTasks(position, chain, (_, result) -> result));
            if (node.isEmpty()) {
                break;
            }
            if (previous != null) {
                collector.addNode(previous.withResults(
                        ChunkChain.dropHandedOutputs(tasks, previous.firstChunkIndex(), previous.results())));
            }
            previous = node.get();
            if (collector.isFull()) {
                break;
            }
        }
        if (previous != null) {
            collector.addNode(previous);
        }
    }

    /** Returns whether the item takes microseconds. In the executor's queue, it would wait for the summaries of the same search. */
    private boolean isLookup(ChunkItem item) {
        return (!item.getView().hasSelection() || store.isInMemory(item.getView()))
                && (item.hasDescribe() || (item.hasRead() && item.getRead().getCount() <= MAX_LOOKUP_ROW_COUNT));
    }

    private Optional<ChunkItemResult> inspectChunk(int position) {
        ChunkItem item = request.getItems(position);
        return store.readChunk(item.getView(), chunk -> {
            ChunkItemResult.Builder result = ChunkItemResult.newBuilder().setIndex(item.getIndex());
            if (item.hasRead()) {
                result.setRows(ChunkMessages.toMessage(chunk.getValues()
                        .readRows(item.getRead().getFirstIndex(), item.getRead().getCount())));
            } else if (item.hasReadKeys()) {
                result.addAllKeys(Longs.asList(chunk.readKeys(
                        item.getReadKeys().getFirstIndex(), item.getReadKeys().getCount())));
            } else if (item.hasFindBreaks()) {
                result.addAllBreakEnds(chunk.findBreakEnds(item.getFindBreaks()));
            } else if (item.hasListDefects()) {
                chunk.listDefects(item.getListDefects())
                        .forEach(defect -> result.addDefects(GridMessages.toMessage(defect)));
            } else if (item.hasScanGrid()) {
                GridStatistics rows = chunk.callWithKeys(keys -> GridMessages.toSelection(item.getScanGrid())
                        .describeRows(
                                keys,
                                row -> chunk.getValues().readValues(row, 1)[0],
                                GridMessages.toFill(item.getScanGrid())));
                result.setGridStatistics(GridMessages.toMessage(rows));
            } else {
                result.setDescription(chunk.getDescription());
            }
            return result.build();
        });
    }

    private <T> Optional<T> runTasks(int position, ChunkChain chain, BiFunction<ChunkContents, MergeNode, T> finisher) {
        ChunkItem item = request.getItems(position);
        long firstRowIndex = item.getPass().getFirstRowIndex();
        // The chunk comes first, so that threads derive their own views before they wait for their predecessors'.
        return store.readChunk(
                item.getView(),
                chunk -> readHistory(item, position)
                        .map(history -> finisher.apply(
                                chunk,
                                new MergeNode(
                                        item.getIndex(),
                                        1,
                                        MergeNode.computeDigest(item.getView(), firstRowIndex),
                                        chunk.getValues().getRowCount(),
                                        chain.executeNext(
                                                item.getIndex(),
                                                chunk.getValues()
                                                        .withCache(statistics, item.getView())
                                                        .withKeys(chunk::decodeAllKeys),
                                                createInputs(item.getPass(), history)))))
                        .orElse(null));
    }

    private List<TaskInput> createInputs(PassInput pass, SeriesRows history) {
        List<double[]> chunkInputs = ChunkMessages.decodeArrays(pass.getChunkInputsList(), tasks.size());
        List<TaskInput> inputs = new ArrayList<>();
        Map<Integer, SeriesRows> historiesByLength = new HashMap<>();
        for (int i = 0; i < tasks.size(); i++) {
            SeriesRows taskHistory =
                    historiesByLength.computeIfAbsent(tasks.get(i).historyLength(), history::sliceTail);
            inputs.add(new TaskInput(tasks.get(i), pass.getFirstRowIndex(), taskHistory, chunkInputs.get(i)));
        }
        return inputs;
    }

    /** Collects the rows before a chunk from the preceding items, back to one that carries its own history. */
    private Optional<SeriesRows> readHistory(ChunkItem item, int position) {
        int remainingCount = (int) Math.min(historyLength, item.getPass().getFirstRowIndex());
        List<SeriesRows> newestFirst = new ArrayList<>();
        for (int current = position; remainingCount > 0; current--) {
            PassInput pass = (current == position ? item : request.getItems(current)).getPass();
            int maximumCount = remainingCount;
            Optional<SeriesRows> preceding = pass.getHistoryCount() > 0
                    ? Optional.of(ChunkMessages.toRows(ChunkMessages.sliceTail(pass.getHistoryList(), maximumCount)))
                    : store.readChunk(
                            pass.hasHistoryChunk()
                                    ? pass.getHistoryChunk()
                                    : request.getItems(current - 1).getView(),
                            chunk -> readTail(chunk.getValues(), maximumCount));
            if (preceding.isEmpty()) {
                return Optional.empty();
            }
            newestFirst.add(preceding.get());
            remainingCount -= preceding.get().getRowCount();
        }
        return Optional.of(SeriesRows.concat(newestFirst.reversed()));
    }

    private static SeriesRows readTail(ChunkValues values, int maximumCount) {
        int count = Math.min(maximumCount, values.getRowCount());
        return values.readRows(values.getRowCount() - count, count);
    }

    private Optional<ChunkItemResult> writeOutputs(int position) {
        ChunkItem item = request.getItems(position);
        ColumnType keyType = ColumnType.fromCode(item.getPass().getKeyTypeCode());
        Optional<List<RowBatch>> outputs = executor.call(
                request.getQueueKey(),
                () -> runTasks(
                        position,
                        new ChunkChain(),
                        (chunk, node) -> toBatches(
                                keyType,
                                chunk.decodeAllKeys(),
                                node.results().getFirst().chunkOutputs().getFirst())));
        return outputs.map(batches -> {
            ChunkItemResult.Builder result = ChunkItemResult.newBuilder().setIndex(item.getIndex());
            for (int i = 0; i < batches.size(); i++) {
                result.addWrittenBlocks(
                        blockWriter.write(batches.get(i), 0, item.getPass().getOutputTargets(i)));
            }
            return result.build();
        });
    }

    /** A NaN stands for a missing reading, which gets no row. The last value is never one. */
    private static List<RowBatch> toBatches(ColumnType keyType, long[] keys, double[] values) {
        List<RowBatch> batches = new ArrayList<>();
        RowBatch.Builder builder = RowBatch.builder(List.of(keyType, ColumnType.DOUBLE_PRECISION));
        for (int i = 0; i < keys.length; i++) {
            if (Double.isNaN(values[i])) {
                continue;
            }
            builder.appendLong(0, keys[i]);
            builder.appendDouble(1, values[i]);
            builder.endRow();
            if (builder.getRowCount() == BlockEncoder.MAX_ROW_COUNT || i == keys.length - 1) {
                batches.add(builder.build());
            }
        }
        return batches;
    }
}
