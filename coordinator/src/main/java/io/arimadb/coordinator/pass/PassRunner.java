package io.arimadb.coordinator.pass;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import com.google.common.math.IntMath;
import com.google.protobuf.ByteString;
import io.arimadb.coordinator.chunk.Chunk;
import io.arimadb.coordinator.chunk.ChunkDispatcher;
import io.arimadb.coordinator.chunk.SeriesContext;
import io.arimadb.model.series.TaskResult;
import io.arimadb.rpc.chunk.ChunkMessages;
import io.arimadb.rpc.chunk.MergeNode;
import io.arimadb.rpc.proto.BlockTarget;
import io.arimadb.rpc.proto.ChunkItem;
import io.arimadb.rpc.proto.ChunkItemResult;
import io.arimadb.rpc.proto.PassId;
import io.arimadb.rpc.proto.PassInput;
import io.arimadb.rpc.proto.ProcessChunksRequest;
import io.arimadb.rpc.proto.ValueSlice;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.block.BlockEncoder;
import io.micrometer.core.instrument.Metrics;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Computes on the chunks of one series. Thread-safe. */
public record PassRunner(ChunkDispatcher dispatcher, SeriesContext context, ChunkSequence sequence, long epoch) {
    private static final AtomicLong PASS_SEQUENCE = new AtomicLong();

    /** One result for each task of a pass. */
    record PassResult(List<TaskResult> results, PassReport report) {}

    PassResult runPass(List<PassTask> tasks) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        PassId passId = PassId.newBuilder()
                .setEpoch(epoch)
                .setSequence(PASS_SEQUENCE.incrementAndGet())
                .build();
        PassJob job = new PassJob(passId, sequence, indexes -> createRequest(tasks, indexes));
        int retryCount = dispatcher.runJob(context, job);
        MergeNode root = job.getRoot();
        Metrics.timer("arimadb.pass.duration").record(stopwatch.elapsed());
        return new PassResult(
                root.results(), new PassReport(root.chunkCount(), root.rowCount(), retryCount, stopwatch.elapsed()));
    }

    public double[] readValues(long firstRowIndex, int count) {
        Objects.checkFromIndexSize(firstRowIndex, count, sequence.getRowCount());
        List<Chunk> chunks = new ArrayList<>();
        List<ChunkItem> items = new ArrayList<>();
        long endRowIndex = firstRowIndex + count;
        for (long rowIndex = firstRowIndex; rowIndex < endRowIndex; ) {
            int chunkIndex = sequence.findChunkIndex(rowIndex);
            long sliceEnd = Math.min(endRowIndex, sequence.getFirstRowIndex(chunkIndex + 1));
            ValueSlice.Builder slice = ValueSlice.newBuilder()
                    .setFirstIndex((int) (rowIndex - sequence.getFirstRowIndex(chunkIndex)))
                    .setCount((int) (sliceEnd - rowIndex));
            chunks.add(sequence.getChunks().get(chunkIndex));
            items.add(sequence.getReference(chunkIndex)
                    .createItem()
                    .setRead(slice)
                    .build());
            rowIndex = sliceEnd;
        }
        return ChunkMessages.decodeDoubles(ByteString.copyFrom(
                Lists.transform(dispatcher.readItems(context, chunks, items), ChunkItemResult::getValues)));
    }

    /** Has the workers store a task's output, one value per row, as blocks of (time, value) rows. */
    public List<WrittenBlock> writeOutputs(PassTask task, Supplier<BlockTarget> targetSupplier) {
        ColumnType keyType = context.getSnapshot().schema().getTimeColumn().type();
        List<ChunkItemResult> results = dispatcher.runItems(context, sequence.getChunks(), indexes -> {
            ProcessChunksRequest.Builder request = createRequest(List.of(task), indexes);
            for (ChunkItem.Builder item : request.getItemsBuilderList()) {
                PassInput.Builder pass = item.getPassBuilder().setKeyTypeCode(keyType.getCode());
                for (int row = 0; row < sequence.getChunkRowCount(item.getIndex()); row += BlockEncoder.MAX_ROW_COUNT) {
                    pass.addOutputTargets(targetSupplier.get());
                }
            }
            return request;
        });
        return results.stream()
                .flatMap(result -> result.getWrittenBlocksList().stream())
                .toList();
    }

    /** Only the first chunk of each consecutive run needs its history sent; the worker has the rest. */
    private ProcessChunksRequest.Builder createRequest(List<PassTask> tasks, List<Integer> indexes) {
        ProcessChunksRequest.Builder request = ProcessChunksRequest.newBuilder();
        int historyLength = 0;
        for (PassTask task : tasks) {
            request.addTasks(ChunkMessages.toMessage(task.task()));
            historyLength = Math.max(historyLength, task.task().historyLength());
        }
        boolean hasInputs = tasks.stream().anyMatch(task -> !task.chunkInputs().isEmpty());
        int previousIndex = -1;
        for (int index : indexes) {
            PassInput.Builder pass = PassInput.newBuilder().setFirstRowIndex(sequence.getFirstRowIndex(index));
            if (hasInputs) {
                pass.addAllChunkInputs(
                        ChunkMessages.encodeArrays(Lists.transform(tasks, task -> task.getChunkInput(index))));
            }
            if (index != previousIndex + 1 && historyLength > 0) {
                pass.setHistory(readHistory(pass.getFirstRowIndex(), historyLength));
            }
            request.addItems(
                    sequence.getReference(index).createItem().setIndex(index).setPass(pass));
            previousIndex = index;
        }
        return request;
    }

    /** Reads a rounded-up length, so that passes with different history lengths share the cached values. */
    private ByteString readHistory(long endRowIndex, int historyLength) {
        int readCount = (int) Math.min(endRowIndex, IntMath.ceilingPowerOfTwo(Math.max(historyLength, 512)));
        ByteString values = ChunkMessages.encodeDoubles(readValues(endRowIndex - readCount, readCount));
        return values.substring(Math.max(0, readCount - historyLength) * Double.BYTES);
    }
}
