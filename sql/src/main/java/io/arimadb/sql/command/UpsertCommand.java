package io.arimadb.sql.command;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.Privilege;
import io.arimadb.coordinator.table.ConflictAction;
import io.arimadb.coordinator.table.RowEditor;
import io.arimadb.coordinator.table.UpsertEditor;
import io.arimadb.expression.type.PgType;
import io.arimadb.sql.query.QueryContext;
import io.arimadb.sql.query.QueryEngine;
import io.arimadb.sql.statement.Statement;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TableSchema;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Plans and runs INSERT ... ON CONFLICT. Each instance plans one statement. */
public final class UpsertCommand implements InsertCommands.Destination {
    private final QueryEngine engine;
    private final QueryContext context;
    private final Statement.Upsert upsert;
    private final String tableName;
    private List<PgType> parameterTypes = List.of();
    private @Nullable ConflictQuery query;

    public UpsertCommand(QueryEngine engine, QueryContext context, Statement.Upsert upsert) {
        this.engine = engine;
        this.context = context;
        this.upsert = upsert;
        tableName = upsert.target().tableName();
    }

    public Plan planUpsert(List<PgType> declaredTypes) {
        InsertCommands inserts = new InsertCommands(engine, context);
        Plan insert = upsert.insert() instanceof Statement.InsertValues values
                ? inserts.planInsertValues(values, declaredTypes, this)
                : inserts.planInsertQuery((Statement.InsertQuery) upsert.insert(), declaredTypes, this);
        parameterTypes = insert.parameterTypes();
        // This reports the errors of the clause, and adds the types of its parameters.
        var _ = createAction(getSchema(), List.of());
        return new Plan(
                parameterTypes,
                null,
                parameters -> context.getTransaction()
                        .runOnOneSnapshot(() -> insert.action().apply(parameters)));
    }

    @Override
    public OptionalLong writeOnWorkers(List<@Nullable Object> parameters, InsertCommands.WorkerSource source) {
        TableSchema schema = getSchema();
        if (!schema.hasPrimaryKey()) {
            return source.writeBlocks(/* upsert= */ null);
        }

        ConflictAction action = createAction(schema, parameters);
        try {
            return upsertBlocks(source, action, /* removesRepeatedKeys= */ false);
        } catch (ArimadbException e) {
            if (action != null || e.getCode() != ErrorCode.CARDINALITY_VIOLATION) {
                throw e;
            }
            // DO NOTHING takes the first row of a repeated key. That needs an exchange, which most statements can omit.
            return upsertBlocks(source, /* action= */ null, /* removesRepeatedKeys= */ true);
        }
    }

    private OptionalLong upsertBlocks(
            InsertCommands.WorkerSource source, @Nullable ConflictAction action, boolean removesRepeatedKeys) {
        try (UpsertEditor editor = context.getTransaction().startUpsert(tableName, action)) {
            if (removesRepeatedKeys) {
                editor.requireDistinctKeys();
            }
            return source.writeBlocks(editor).isPresent()
                    ? OptionalLong.of(editor.applyChanges())
                    : OptionalLong.empty();
        }
    }

    @Override
    public long writeRows(List<@Nullable Object> parameters, ToLongFunction<Consumer<RowBatch>> source) {
        TableSchema schema = getSchema();
        if (!schema.hasPrimaryKey()) {
            return source.applyAsLong(rows -> context.getTransaction().append(tableName, rows));
        }
        try (RowEditor editor = context.getTransaction().startUpsert(tableName, createAction(schema, parameters))) {
            var _ = source.applyAsLong(editor::addRows);
            return editor.applyChanges();
        }
    }

    /** Without a primary key, only a DO NOTHING without columns is valid, and no row conflicts. */
    private TableSchema getSchema() {
        TableSchema schema = context.getTransaction().getWritableSchema(tableName, Privilege.INSERT);
        Set<Integer> columnIndexes =
                upsert.columnNames().stream().map(schema::getColumnIndex).collect(Collectors.toSet());
        if (schema.hasPrimaryKey()
                ? !columnIndexes.isEmpty()
                        && !Set.copyOf(upsert.columnNames()).equals(Set.copyOf(schema.listPrimaryKeyNames()))
                : !columnIndexes.isEmpty() || !upsert.target().assignments().isEmpty()) {
            throw new ArimadbException(
                    ErrorCode.INVALID_COLUMN_REFERENCE,
                    "there is no unique constraint matching the ON CONFLICT specification; table \"%s\" has %s"
                            .formatted(
                                    tableName,
                                    schema.hasPrimaryKey()
                                            ? "the primary key " + schema.listPrimaryKeyNames()
                                            : "no primary key"));
        }
        return schema;
    }

    /** Returns null for DO NOTHING. The table may have been replaced since the last call. */
    private @Nullable ConflictAction createAction(TableSchema schema, List<@Nullable Object> parameters) {
        if (upsert.target().assignments().isEmpty()) {
            return null;
        }
        Optional<ConflictAction> copy = ColumnCopy.findCopy(upsert.target(), schema);
        if (copy.isPresent()) {
            return copy.get();
        }
        if (query == null || !query.getSchema().equals(schema)) {
            query = new ConflictQuery(upsert.target(), schema, parameterTypes, engine, context);
            parameterTypes = query.getParameterTypes();
        }
        return query.bindParameters(parameters);
    }
}
