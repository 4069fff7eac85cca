package io.arimadb.sql.query.plan;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.fragment.PipelineRun;
import io.arimadb.coordinator.fragment.ResultReader;
import io.arimadb.coordinator.table.KeySelection;
import io.arimadb.coordinator.table.Transaction;
import io.arimadb.coordinator.table.UpsertEditor;
import io.arimadb.expression.bound.BoundExpression;
import io.arimadb.expression.bound.Expressions;
import io.arimadb.expression.copy.ColumnSelection;
import io.arimadb.expression.evaluator.RowEvaluator;
import io.arimadb.expression.evaluator.StrictFunctions;
import io.arimadb.expression.evaluator.Values;
import io.arimadb.expression.function.ExactNumbers;
import io.arimadb.expression.plan.Operator;
import io.arimadb.expression.plan.Operator.Window;
import io.arimadb.expression.plan.Pipeline;
import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.expression.type.SqlType;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.proto.BroadcastMessage;
import io.arimadb.sql.query.ResultColumn;
import io.arimadb.sql.query.duckdb.Scan;
import io.arimadb.sql.query.duckdb.ScanSource;
import io.arimadb.sql.query.translate.ColumnBindings;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows that the workers compute from a table.
 *
 * @param results expressions of the output of {@code operators}
 * @param hasDroppedOrder whether the query gives these rows an order, which workers do not keep
 */
record FragmentSource(
        TableSource scan,
        List<Operator> operators,
        List<Broadcast.Compiled> broadcasts,
        List<ColumnBindings.NamedExpression> results,
        boolean hasDroppedOrder)
        implements Source {
    /** An exact numeric is scanned as text. */
    @Override
    public List<ResultColumn> getColumns() {
        return results.stream()
                .map(result -> new ResultColumn(
                        result.name(),
                        ColumnTypes.toPgType(
                                Values.findVectorType(result.expression().type())
                                        .orElse(ColumnType.TEXT))))
                .toList();
    }

    @Override
    public List<SqlType> getTypes() {
        return results.stream().map(result -> result.expression().type()).toList();
    }

    @Override
    public ScanSource open(Execution execution) {
        return new ScanSource(
                getColumns(),
                execution.getScope().getTables().getTable(scan.tableName()).storedRowCount(),
                columnIndexes -> {
                    PipelineRun run = execution.startPipeline(this).orElseThrow();
                    ResultReader reader = run.readRows(bindPipeline(createPipeline(columnIndexes), execution));
                    return Scan.ofBatches(Stream.generate(
                                    () -> execution.callFragment(this, () -> Optional.ofNullable(reader.readBatch())))
                            .takeWhile(Optional::isPresent)
                            .map(Optional::get)
                            .onClose(reader::close));
                });
    }

    FragmentSource withDroppedOrder() {
        return new FragmentSource(scan, operators, broadcasts, results, /* hasDroppedOrder= */ true);
    }

    /** Returns whether only the rows can show that the workers are able to run this source. */
    boolean dependsOnSizes() {
        return !broadcasts.isEmpty() || operators.stream().anyMatch(Window.class::isInstance);
    }

    /** Returns whether this source fits a task, and calls only functions that all workers of {@code version} have. */
    boolean canRunOnWorkers(ClusterVersion version) {
        Pipeline pipeline = createFullPipeline();
        return pipeline.countVectors() <= Pipeline.MAX_VECTOR_COUNT
                && (version.isAtLeast(ClusterVersion.THIRD)
                        || pipeline.operators().stream()
                                .flatMap(operator -> operator.listExpressions().stream())
                                .noneMatch(FragmentSource::callsExactNumbers));
    }

    private static boolean callsExactNumbers(BoundExpression expression) {
        return (expression instanceof BoundExpression.FunctionCall call
                        && call.name().equals(ExactNumbers.CALL_NAME))
                || Expressions.getOperands(expression).stream().anyMatch(FragmentSource::callsExactNumbers);
    }

    Pipeline createFullPipeline() {
        return createPipeline(IntStream.range(0, results.size()).boxed().toList());
    }

    /** Sends the broadcasts and runs the exchanges. Returns empty if a broadcast or a window's partition is too large. */
    Optional<PipelineRun> startRun(Execution execution) {
        Pipeline pipeline = bindPipeline(createFullPipeline(), execution);
        MemoryBudget.Reservation reservation = execution.openReservation("the smaller side of a join");
        try {
            Optional<PipelineRun> run = Broadcast.createMessages(broadcasts, pipeline, execution, reservation)
                    .flatMap(messages -> runExchanges(pipeline, messages, execution));
            if (run.isEmpty()) {
                reservation.close();
            }
            return run;
        } catch (ArimadbException e) {
            reservation.close();
            throw e;
        }
    }

    private Optional<PipelineRun> runExchanges(
            Pipeline pipeline, List<BroadcastMessage> messages, Execution execution) {
        KeySelection selection = scan.evaluateSelection(execution);
        PipelineRun run = new PipelineRun(
                execution.getScope().getTables().listBlocks(scan.tableName(), selection.keys(), selection.filters()),
                selection.filters(),
                messages,
                execution.getTimeZone(),
                execution::openReservation);
        execution.addCleanup(run::close);
        boolean canRun = false;
        try {
            canRun = run.runExchanges(pipeline);
            return canRun ? Optional.of(run) : Optional.empty();
        } finally {
            if (!canRun) {
                run.close();
            }
        }
    }

    /** Returns the pipeline whose results are the columns of the selection's table, if the workers can write that. */
    Optional<Pipeline> findInsertion(ColumnSelection selection) {
        List<BoundExpression> values = listStoredValues(selection);
        return !values.stream().allMatch(RowEvaluator::canEvaluate)
                ? Optional.empty()
                : Optional.of(Pipeline.create(operators, values));
    }

    /** Returns the source of the first row of each primary key of the selection's table, with all its columns. Requires {@link #findInsertion}. */
    FragmentSource removeRepeatedKeys(ColumnSelection selection) {
        List<BoundExpression> values = listStoredValues(selection);
        List<Integer> keyIndexes = selection.schema().getKeyColumnIndexes();
        List<Operator> extended = new ArrayList<>(operators);
        extended.add(new Operator.Projection(values));
        extended.add(new Operator.FirstRows(keyIndexes, List.of(), /* isFinal= */ false));
        extended.add(new Operator.Exchange(keyIndexes));
        extended.add(new Operator.FirstRows(keyIndexes, List.of(), /* isFinal= */ true));
        List<ColumnBindings.NamedExpression> columns = new ArrayList<>();
        for (Column column : selection.schema().columns()) {
            columns.add(new ColumnBindings.NamedExpression(
                    column.name(),
                    new BoundExpression.InputColumn(
                            columns.size(), values.get(columns.size()).type())));
        }
        return new FragmentSource(scan, extended, broadcasts, columns, hasDroppedOrder);
    }

    private List<BoundExpression> listStoredValues(ColumnSelection selection) {
        TableSchema schema = selection.schema();
        List<BoundExpression> values = new ArrayList<>();
        for (Column column : schema.columns()) {
            int fieldIndex = selection.columnIndexes().indexOf(values.size());
            values.add(
                    fieldIndex < 0
                            ? new BoundExpression.Constant(
                                    column.equals(TableSchema.HIDDEN_KEY) ? 0L : null,
                                    SqlType.of(ColumnTypes.toPgType(column.type())))
                            : StrictFunctions.createAssignment(
                                    results.get(fieldIndex).expression(), column));
        }
        return values;
    }

    /** Has the workers append the results to a table, and returns their count. Returns empty, without writing, if they cannot. */
    OptionalLong insertRows(
            String tableName,
            ColumnSelection selection,
            @Nullable UpsertEditor upsert,
            FragmentFallback fallback,
            Execution execution) {
        // Only the order tells which row of a key is the first.
        if (hasDroppedOrder && upsert != null && upsert.needsDistinctKeys()) {
            return OptionalLong.empty();
        }
        Optional<Pipeline> pipeline = findInsertion(selection).map(found -> bindPipeline(found, execution));
        Optional<PipelineRun> run;
        try {
            run = pipeline.flatMap(_ -> execution.startPipeline(this));
        } catch (ArimadbException e) {
            if (!fallback.acceptsError(e)) {
                throw e;
            }
            return OptionalLong.empty();
        }
        if (run.isEmpty()) {
            return OptionalLong.empty();
        }
        Transaction transaction = execution.getScope().getTransaction();
        // In the last fragment, these two errors are about the table's blocks and keys, so the coordinator would meet
        // them too.
        return run.get()
                .writeRows(
                        pipeline.orElseThrow(),
                        transaction,
                        tableName,
                        selection.schema(),
                        upsert,
                        error -> fallback.acceptsError(error)
                                && error.getCode() != ErrorCode.DISK_FULL
                                && error.getCode() != ErrorCode.CARDINALITY_VIOLATION);
    }

    private Pipeline createPipeline(List<Integer> columnIndexes) {
        return Pipeline.create(
                operators,
                columnIndexes.stream()
                        .map(index -> WorkerRelation.toVectorForm(
                                        results.get(index).expression())
                                .orElseThrow())
                        .toList());
    }

    private static Pipeline bindPipeline(Pipeline pipeline, Execution execution) {
        return pipeline.mapExpressions(execution::bindParameters);
    }
}
