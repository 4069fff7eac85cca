package io.arimadb.coordinator.fragment;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.table.BlockClient;
import io.arimadb.coordinator.table.TableBlocks;
import io.arimadb.coordinator.table.Transaction;
import io.arimadb.coordinator.table.UpsertEditor;
import io.arimadb.expression.SqlLimits;
import io.arimadb.expression.plan.Operator;
import io.arimadb.expression.plan.Operator.Aggregation;
import io.arimadb.expression.plan.Operator.Exchange;
import io.arimadb.expression.plan.Operator.Window;
import io.arimadb.expression.plan.Pipeline;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.fragment.OperatorMessages;
import io.arimadb.rpc.proto.BroadcastMessage;
import io.arimadb.rpc.proto.FragmentTask;
import io.arimadb.storage.ColumnFilter;
import io.arimadb.storage.TableSchema;
import java.time.ZoneId;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a {@link Pipeline} on the workers. Each fragment but the last runs once, at the first need, and its output is
 * kept until this is closed. Not thread-safe.
 */
public final class PipelineRun implements AutoCloseable {
    /** A partition is the unit from which tasks are formed, and holds about half a task's rows if none are aggregated. */
    private static final int ROWS_PER_PARTITION = 1 << 19;

    /** A statement that reads more rows takes seconds of processor time, and yields to interactive searches. */
    static final long MAX_INTERACTIVE_ROW_COUNT = 20_000_000;

    private static final int MIN_PARTITION_COUNT = 16;
    private static final int MAX_PARTITION_COUNT = 2048;
    private static final int MIN_SAMPLED_PARTITION_COUNT = 128;
    private static final long SAMPLED_PARTITION_BYTES = 8 << 20;

    /** Bounds the number of slices if the sample is not typical. */
    private static final int MAX_SAMPLING_DIVISOR = 16;

    private final Function<BitSet, FragmentInput> scanFactory;
    private final long scannedRowCount;
    private final FragmentTask template;
    private final FragmentStatement statement;
    private final Function<String, MemoryBudget.Reservation> reservationFactory;
    private final MemoryBudget.Reservation indexReservation;
    private @Nullable PartitionInput lastExchange;
    private boolean hasLargeWindow;

    /** @param reservationFactory opens a reservation of the statement's user for a purpose */
    public PipelineRun(
            TableBlocks table,
            List<ColumnFilter> filters,
            List<BroadcastMessage> broadcasts,
            ZoneId timeZone,
            Function<String, MemoryBudget.Reservation> reservationFactory) {
        this(
                table.getClient(),
                table.getClusterVersion(),
                columns -> new ScanInput(table, filters, columns),
                table.getStoredRowCount(),
                broadcasts,
                timeZone,
                reservationFactory);
    }

    /** @param scanFactory returns the input of the first fragment, given the columns that it reads */
    PipelineRun(
            BlockClient client,
            ClusterVersion clusterVersion,
            Function<BitSet, FragmentInput> scanFactory,
            long scannedRowCount,
            List<BroadcastMessage> broadcasts,
            ZoneId timeZone,
            Function<String, MemoryBudget.Reservation> reservationFactory) {
        this.scanFactory = scanFactory;
        this.scannedRowCount = scannedRowCount;
        this.reservationFactory = reservationFactory;
        template = FragmentTask.newBuilder()
                .setTimeZone(timeZone.getId())
                .setStreamsWindowTexts(clusterVersion.isAtLeast(ClusterVersion.THIRD))
                .setIsBatch(scannedRowCount > MAX_INTERACTIVE_ROW_COUNT)
                .addAllBroadcastIds(Lists.transform(broadcasts, BroadcastMessage::getId))
                .build();
        statement = new FragmentStatement(client, broadcasts);
        indexReservation = reservationFactory.apply("the index of an exchange");
    }

    /**
     * Runs the fragments before the last exchange, unless they have run. All pipelines that are passed to one instance must be
     * equal up to there.
     *
     * @return false if the rows of one partition of a window may exceed the memory of a task. The pipeline then cannot run
     */
    public boolean runExchanges(Pipeline pipeline) {
        List<List<Operator>> fragments = pipeline.splitFragments();
        if (lastExchange != null || hasLargeWindow) {
            return !hasLargeWindow;
        }
        PartitionInput exchange = null;
        for (int index = 0; index < fragments.size() - 1 && !hasLargeWindow; index++) {
            exchange = runExchange(fragments.get(index), exchange == null ? createScan(pipeline) : exchange);
            hasLargeWindow = fragments.get(index + 1).getFirst() instanceof Window && exchange.hasLargePartition();
        }
        lastExchange = exchange;
        return !hasLargeWindow;
    }

    /** Starts reading the result. The reader must be closed before this. */
    public ResultReader readRows(Pipeline pipeline) {
        return new ResultReader(
                statement,
                createTemplate(pipeline.splitFragments().getLast()),
                getLastInput(pipeline),
                reservationFactory.apply("reading the workers' rows"));
    }

    /**
     * Appends the result, which has the columns of {@code schema}, to a table and checks its keys, or adds it to {@code upsert}. Returns the number of rows.
     *
     * @param allowsFallback whether to return empty after a task's failure, with no rows added to the transaction. The caller then discards {@code upsert}
     */
    public OptionalLong writeRows(
            Pipeline pipeline,
            Transaction transaction,
            String tableName,
            TableSchema schema,
            @Nullable UpsertEditor upsert,
            Predicate<ArimadbException> allowsFallback) {
        TableAppender table = new TableAppender(transaction, tableName, schema, upsert, reservationFactory);
        try (BlockOutputs output = new BlockOutputs(table, table.createEmptySeries(), table::addResult)) {
            new Fragment(statement, createTemplate(pipeline.splitFragments().getLast()), getLastInput(pipeline), output)
                    .runTasks();
        } catch (ArimadbException e) {
            if (allowsFallback.test(e) && table.tryDiscardBlocks()) {
                return OptionalLong.empty();
            }
            throw e;
        }
        return OptionalLong.of(table.finishStatement());
    }

    @Override
    public void close() {
        statement.close();
        indexReservation.close();
    }

    private FragmentInput getLastInput(Pipeline pipeline) {
        checkState(runExchanges(pipeline), "a window's partition is too large for a task");
        return lastExchange == null ? createScan(pipeline) : lastExchange;
    }

    private FragmentInput createScan(Pipeline pipeline) {
        return scanFactory.apply(pipeline.scannedColumns());
    }

    private PartitionInput runExchange(List<Operator> operators, FragmentInput input) {
        List<Integer> keyIndexes = ((Exchange) operators.getLast()).keyIndexes();
        FragmentTask task = createTemplate(operators.subList(0, operators.size() - 1));
        int partitionCount = keyIndexes.isEmpty() ? 1 : choosePartitionCount(operators, task, input);
        indexReservation.resize(
                indexReservation.getByteCount() + (long) Long.BYTES * partitionCount * input.getTaskCount(),
                SqlLimits.MEMORY_TIMEOUT);
        SpooledOutputs outputs =
                new SpooledOutputs(statement.createSpool(keyIndexes, partitionCount), input.getTaskCount());
        Fragment fragment = new Fragment(statement, task, input, outputs);
        fragment.runTasks();
        return new PartitionInput(fragment, outputs, statement);
    }

    /**
     * Each task writes a frame for each partition, which is wasteful if it has few groups. So one task of a large aggregation first
     * runs as a sample. If the others have many more groups, their partitions are read in slices.
     */
    private int choosePartitionCount(List<Operator> operators, FragmentTask task, FragmentInput input) {
        int maxCount = Math.clamp(scannedRowCount / ROWS_PER_PARTITION, MIN_PARTITION_COUNT, MAX_PARTITION_COUNT);
        if (maxCount < MIN_SAMPLED_PARTITION_COUNT || !(operators.get(operators.size() - 2) instanceof Aggregation)) {
            return maxCount;
        }
        SpooledOutputs sample = new SpooledOutputs(statement.createSpool(List.of(), 1), 1);
        new Fragment(statement, task, new TaskRange(input, input.getTaskCount() / 2, 1), sample).runTasks();
        long heapBytes = sample.getPartitionHeapBytes()[0] * input.getTaskCount();
        return Math.clamp(
                heapBytes / SAMPLED_PARTITION_BYTES,
                Math.max(MIN_PARTITION_COUNT, maxCount / MAX_SAMPLING_DIVISOR),
                maxCount);
    }

    private FragmentTask createTemplate(List<Operator> operators) {
        return template.toBuilder()
                .addAllOperators(Lists.transform(operators, OperatorMessages::toMessage))
                .build();
    }
}
