package io.arimadb.sql.command;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import io.arimadb.coordinator.table.ConflictAction;
import io.arimadb.expression.token.SqlQuoting;
import io.arimadb.expression.token.TokenCursor;
import io.arimadb.expression.type.PgType;
import io.arimadb.sql.query.InputRows;
import io.arimadb.sql.query.QueryContext;
import io.arimadb.sql.query.QueryEngine;
import io.arimadb.sql.statement.Statement;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TableSchema;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Evaluates a DO UPDATE with the query engine, which joins the existing and the proposed rows by their index. */
final class ConflictQuery {
    private static final String EXISTING_ROWS = "arimadb existing rows";
    private static final String PROPOSED_ROWS = "arimadb proposed rows";
    private static final Column ROW_INDEX = new Column("arimadb row index", ColumnType.BIGINT);

    private static final Column LOOKUP_KEY = new Column("arimadb key", ColumnType.BIGINT);

    private final QueryContext context;
    private final TableSchema inputSchema;
    private final AssignmentQuery query;

    ConflictQuery(
            Statement.Update update,
            TableSchema schema,
            List<PgType> declaredTypes,
            QueryEngine engine,
            QueryContext context) {
        this.context = context;
        inputSchema = new TableSchema(
                ImmutableList.<Column>builder()
                        .addAll(Lists.transform(
                                schema.columns(),
                                column -> column.equals(TableSchema.HIDDEN_KEY) ? LOOKUP_KEY : column))
                        .add(ROW_INDEX)
                        .build(),
                schema.timeColumnIndex());
        String from = "\"%1$s\" AS %3$s JOIN \"%2$s\" AS excluded ON %3$s.\"%4$s\" = excluded.\"%4$s\""
                .formatted(EXISTING_ROWS, PROPOSED_ROWS, SqlQuoting.quoteIdentifier(update.alias()), ROW_INDEX.name());
        RowBatch noRows = RowBatch.builder(schema.getColumnTypes()).build();
        query = callWithRows(
                noRows,
                noRows,
                () -> new AssignmentQuery(update, schema, List.of(ROW_INDEX), from, declaredTypes, engine, context));
    }

    TableSchema getSchema() {
        return query.getSchema();
    }

    List<PgType> getParameterTypes() {
        return query.getParameterTypes();
    }

    ConflictAction bindParameters(List<@Nullable Object> parameters) {
        return new ConflictAction() {
            @Override
            public List<Integer> getExistingColumnIndexes() {
                return getSchema().listColumnIndexes();
            }

            @Override
            public void updateRows(RowBatch existing, RowBatch proposed, Consumer<Updates> consumer) {
                var _ = callWithRows(existing, proposed, () -> readUpdates(parameters, consumer));
            }
        };
    }

    /** Returns the indexes of the updated rows. */
    private BitSet readUpdates(List<@Nullable Object> parameters, Consumer<ConflictAction.Updates> consumer) {
        BitSet updatedRows = new BitSet();
        query.readRows(parameters, context, rows -> {
            List<Integer> rowIndexes = new ArrayList<>();
            for (long rowIndex : rows.getColumn(0).copyLongs()) {
                if (updatedRows.get((int) rowIndex)) {
                    throw TokenCursor.createUnsupportedError("a set-returning function in DO UPDATE");
                }
                updatedRows.set((int) rowIndex);
                rowIndexes.add((int) rowIndex);
            }
            consumer.accept(new ConflictAction.Updates(rowIndexes, rows.sliceColumns(1, rows.getColumnCount())));
        });
        return updatedRows;
    }

    private <T> T callWithRows(RowBatch existing, RowBatch proposed, Supplier<T> call) {
        RowBatch rowIndexes =
                RowBatch.ofLongs(LongStream.range(0, existing.getRowCount()).toArray());
        context.getInputRows().put(EXISTING_ROWS, new InputRows(inputSchema, existing.appendColumns(rowIndexes)));
        context.getInputRows().put(PROPOSED_ROWS, new InputRows(inputSchema, proposed.appendColumns(rowIndexes)));
        try {
            return call.get();
        } finally {
            context.getInputRows().clear();
        }
    }
}
