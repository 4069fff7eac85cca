package io.arimadb.coordinator.rehearsal;

import com.google.common.collect.Lists;
import io.arimadb.model.readings.KeyRuns;
import io.arimadb.model.series.ChunkOperations;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.chunk.ChunkMessages;
import io.arimadb.rpc.chunk.MergeNode;
import io.arimadb.rpc.chunk.MergeTree;
import io.arimadb.rpc.chunk.TaskMessages;
import io.arimadb.rpc.proto.BlockRun;
import io.arimadb.rpc.proto.BuildChunksRequest;
import io.arimadb.rpc.proto.BuildChunksResponse;
import io.arimadb.rpc.proto.ChunkItem;
import io.arimadb.rpc.proto.ChunkServiceGrpc;
import io.arimadb.rpc.proto.CountKeysRequest;
import io.arimadb.rpc.proto.CountKeysResponse;
import io.arimadb.rpc.proto.LoadedChunk;
import io.arimadb.rpc.proto.PartialSumMessage;
import io.arimadb.rpc.proto.ProcessChunksRequest;
import io.arimadb.rpc.proto.ProcessChunksResponse;
import io.arimadb.rpc.proto.ReduceSumsRequest;
import io.arimadb.rpc.proto.ReduceSumsResponse;
import io.arimadb.rpc.proto.SortRangesRequest;
import io.arimadb.rpc.proto.SortRangesResponse;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.KeyRange;
import io.grpc.stub.StreamObserver;
import java.util.List;

/**
 * Answers the calls of a cold search for any worker, without storing a row. The table has a zero at each of its {@link #KEYS}, and
 * {@link #CHUNK_COUNT} blocks that each span all of them.
 */
final class SyntheticWorkers extends ChunkServiceGrpc.ChunkServiceImplBase {
    static final int CHUNK_COUNT = 2048;
    static final int CHUNK_ROWS = 1 << 20;
    static final KeyRange KEYS = new KeyRange(0, (long) CHUNK_COUNT * CHUNK_ROWS - 1);

    /** A task's result has the same size on any chunk. */
    private static final int SAMPLE_ROW_COUNT = 64;

    static WrittenBlock createBlock(BlockId id, KeyRange keys, List<Integer> workerIds) {
        return WrittenBlock.newBuilder()
                .setId(BlockMessages.toMessage(id))
                .setRowCount(CHUNK_ROWS)
                .setByteCount(2 * CHUNK_ROWS)
                .setKeyRange(BlockMessages.toMessage(keys))
                .addAllReplicaWorkerIds(workerIds)
                .build();
    }

    @Override
    public void countKeys(CountKeysRequest request, StreamObserver<CountKeysResponse> observer) {
        long blockCount = request.getBlocksList().stream()
                .mapToInt(BlockRun::getSequencesCount)
                .sum();
        RpcCalls.respond(
                observer,
                () -> CountKeysResponse.newBuilder()
                        .addAllRowCounts(Lists.transform(
                                ChunkMessages.listIntervals(request.getGridsList()),
                                interval -> interval.intersect(KEYS)
                                        .map(keys -> (long) keys.countKeys() * blockCount / CHUNK_COUNT)
                                        .orElse(0L)))
                        .build());
    }

    @Override
    public void sortRanges(SortRangesRequest request, StreamObserver<SortRangesResponse> observer) {
        RpcCalls.respond(
                observer,
                () -> SortRangesResponse.newBuilder()
                        .addAllBlocks(Lists.transform(
                                request.getRangesList(),
                                range -> createBlock(
                                        BlockMessages.fromMessage(range.getBlockId()),
                                        BlockMessages.fromMessage(range.getKeys()),
                                        List.of(request.getWorkerId()))))
                        .build());
    }

    @Override
    public void buildChunks(BuildChunksRequest request, StreamObserver<BuildChunksResponse> observer) {
        RpcCalls.respond(
                observer,
                () -> BuildChunksResponse.newBuilder()
                        .addAllLoadedChunks(listLoadedChunks(request))
                        .build());
    }

    @Override
    public void processChunks(ProcessChunksRequest request, StreamObserver<ProcessChunksResponse> observer) {
        RpcCalls.respond(observer, () -> {
            ProcessChunksResponse.Builder response = ProcessChunksResponse.newBuilder()
                    .setPassId(request.getPassId())
                    .addAllLoadedChunks(listLoadedChunks(request.getBuild()))
                    .addAllStoredSumIds(Lists.transform(request.getPartialSumsList(), PartialSumMessage::getId));
            if (request.getTasksCount() == 0) {
                request.getItemsList().forEach(item -> addItemResult(item, response));
            } else if (request.getPartialSumsCount() == 0) {
                mergeResults(request).getNodes().forEach(node -> response.addNodes(node.toMessage()));
            }
            return response.build();
        });
    }

    @Override
    public void reduceSums(ReduceSumsRequest request, StreamObserver<ReduceSumsResponse> observer) {
        ReduceSumsResponse.Builder response = ReduceSumsResponse.newBuilder()
                .setSums(ChunkMessages.encodeDoubles(new double[request.getValueCount()]));
        request.getHoldersList().forEach(holder -> response.addAllSumIds(holder.getSumIdsList()));
        RpcCalls.respond(observer, response::build);
    }

    /** Omits the fetched bytes, so that the coordinator's metrics count no build. */
    private static List<LoadedChunk> listLoadedChunks(BuildChunksRequest request) {
        return Lists.transform(
                request.getChunksList(),
                chunk -> LoadedChunk.newBuilder().setId(chunk.getId()).build());
    }

    private static void addItemResult(ChunkItem item, ProcessChunksResponse.Builder response) {
        var result = response.addResultsBuilder().setIndex(item.getIndex());
        if (item.hasRead()) {
            result.setRows(ChunkMessages.toMessage(
                    SeriesRows.of(new double[item.getRead().getCount()])));
        } else {
            long firstKey = item.getView().getId().getInterval().getFirstKey();
            result.setDescription(ChunkMessages.toMessage(
                    KeyRuns.createProgression(firstKey, 1, CHUNK_ROWS).describeReadings(0)));
        }
    }

    private static MergeTree mergeResults(ProcessChunksRequest request) {
        List<TaskResult> results = ChunkOperations.execute(
                ChunkValues.copyOf(new double[SAMPLE_ROW_COUNT]),
                request.getTasksList().stream()
                        .map(TaskMessages::toTask)
                        .map(task -> new TaskInput(task, CHUNK_ROWS, new double[task.historyLength()], new double[0]))
                        .toList());
        MergeTree tree = new MergeTree(request.getSegmentBoundariesList());
        for (ChunkItem item : request.getItemsList()) {
            long digest = MergeNode.computeDigest(item.getView(), item.getPass().getFirstRowIndex());
            tree.addNode(new MergeNode(item.getIndex(), 1, digest, CHUNK_ROWS, results));
        }
        return tree;
    }
}
