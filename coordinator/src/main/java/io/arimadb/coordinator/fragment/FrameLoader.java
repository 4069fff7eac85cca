package io.arimadb.coordinator.fragment;

import com.google.common.collect.Lists;
import com.google.protobuf.UnsafeByteOperations;
import io.arimadb.common.Blocking;
import io.arimadb.common.MemoryBudget;
import io.arimadb.common.TaskGroup;
import io.arimadb.coordinator.table.Transaction;
import io.arimadb.expression.SqlLimits;
import io.arimadb.expression.copy.ColumnarDecoder;
import io.arimadb.expression.copy.ColumnarFrame;
import io.arimadb.rpc.proto.CopyFrameInput;
import io.arimadb.rpc.proto.FragmentTask;
import io.arimadb.rpc.proto.FragmentTaskResult;
import io.arimadb.rpc.proto.SeriesOrdinals;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.TableSchema;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Has the workers write the frames of a columnar COPY, one task for each. A frame stays in memory until its task has a result, so the task can
 * run again elsewhere. Only the caller's thread changes the transaction. Not thread-safe.
 */
public final class FrameLoader implements AutoCloseable {
    /** Beyond this, one connection is the limit. */
    private static final int MAX_RUNNING_COUNT = 256;

    /** A frame, and its copy in a request. */
    private static final int HEAP_BYTES_PER_BYTE = 2;

    private final TableSchema schema;
    private final TableAppender table;
    private final FragmentStatement statement;
    private final Function<String, MemoryBudget.Reservation> reservationFactory;
    private final TaskGroup<FinishedFrame> tasks = new TaskGroup<>();
    private final Set<MemoryBudget.Reservation> reservations = ConcurrentHashMap.newKeySet();
    private final Map<Integer, FragmentTaskResult> resultsByFrame = new HashMap<>();
    private int startedCount;
    private int addedCount;

    private record FinishedFrame(int index, FragmentTaskResult result) {}

    /** @param reservationFactory opens a reservation of the statement's user for a purpose */
    public FrameLoader(
            Transaction transaction,
            String tableName,
            TableSchema schema,
            Function<String, MemoryBudget.Reservation> reservationFactory) {
        this.schema = schema;
        this.reservationFactory = reservationFactory;
        table = new TableAppender(transaction, tableName, schema, /* upsert= */ null, reservationFactory);
        statement = new FragmentStatement(transaction.getBlockClient(), List.of());
    }

    /** Waits for memory and for a worker's capacity, and then starts writing the frame of {@code byteCount} that {@code reader} returns. */
    public void addFrame(int byteCount, Supplier<ColumnarFrame> reader) {
        MemoryBudget.Reservation reservation = reservationFactory.apply("COPY FROM");
        reservations.add(reservation);
        long heapBytes = (long) HEAP_BYTES_PER_BYTE * byteCount;
        int capacity = statement.getCapacitiesByWorker().values().stream()
                .mapToInt(Integer::intValue)
                .sum();
        for (var task = tasks.pollFinished(Duration.ZERO); task != null; task = tasks.pollFinished(Duration.ZERO)) {
            addResult(task);
        }
        while (tasks.getPendingCount() > 0
                && (tasks.getPendingCount() >= Math.min(capacity, MAX_RUNNING_COUNT)
                        || !reservation.tryResizeOptional(heapBytes))) {
            addResult(tasks.takeFinished());
        }
        reservation.resize(heapBytes, SqlLimits.MEMORY_TIMEOUT);

        ColumnarFrame frame = reader.get();
        if (!schema.hasSeriesColumn() && frame.ids().length > 0) {
            throw ColumnarDecoder.createFormatError("a frame has series ids, but the table has no series column");
        }
        SeriesOrdinals series = schema.hasSeriesColumn() ? table.findOrdinals(frame.ids()) : null;
        int index = startedCount++;
        tasks.start(() -> {
            try (reservation) {
                return new FinishedFrame(index, writeFrame(index, frame, series));
            } finally {
                reservations.remove(reservation);
            }
        });
    }

    /** Waits until all frames are durable, checks the primary key, and returns the number of rows. */
    public long finishStatement() {
        while (tasks.getPendingCount() > 0) {
            addResult(tasks.takeFinished());
        }
        return table.finishStatement();
    }

    @Override
    public void close() {
        tasks.close();
        reservations.forEach(MemoryBudget.Reservation::close);
        statement.close();
    }

    /** Results are added in the order of the frames, so a violation is that of the earliest frame. */
    private void addResult(Future<FinishedFrame> task) {
        FinishedFrame frame = Blocking.await(task);
        resultsByFrame.put(frame.index, frame.result);
        for (; resultsByFrame.containsKey(addedCount); addedCount++) {
            table.addResult(resultsByFrame.remove(addedCount));
        }
    }

    private FragmentTaskResult writeFrame(int index, ColumnarFrame frame, @Nullable SeriesOrdinals series) {
        FragmentTask template = FragmentTask.newBuilder()
                .setTimeZone(ZoneOffset.UTC.getId())
                .setIsBatch((long) index * ColumnarFrame.MAX_ROW_COUNT > PipelineRun.MAX_INTERACTIVE_ROW_COUNT)
                .build();
        FrameInput input = new FrameInput(CopyFrameInput.newBuilder()
                .setBatches(UnsafeByteOperations.unsafeWrap(frame.batches()))
                .addAllColumnTypes(Lists.transform(schema.getColumnTypes(), ColumnType::getCode))
                .build());
        List<FragmentTaskResult> results = new ArrayList<>();
        try (BlockOutputs output = new BlockOutputs(table, series, results::add)) {
            new Fragment(statement, template, input, output).runTasks();
        }
        return results.getFirst();
    }

    /** One task, which any worker can run. */
    private record FrameInput(CopyFrameInput message) implements FragmentInput {
        @Override
        public int getTaskCount() {
            return 1;
        }

        @Override
        public Optional<List<Integer>> findCandidates(int taskIndex) {
            return Optional.empty();
        }

        @Override
        public void describeInput(int taskIndex, FragmentTask.Builder task) {
            task.setCopyFrameInput(message);
        }
    }
}
