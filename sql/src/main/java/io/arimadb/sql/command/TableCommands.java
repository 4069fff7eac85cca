package io.arimadb.sql.command;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.Privilege;
import io.arimadb.coordinator.catalog.TemporaryNames;
import io.arimadb.coordinator.table.ReadView;
import io.arimadb.coordinator.table.TableDescription;
import io.arimadb.expression.token.SqlQuoting;
import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.expression.type.PgType;
import io.arimadb.sql.pgcatalog.PgCatalog;
import io.arimadb.sql.query.PreparedQuery;
import io.arimadb.sql.query.QueryContext;
import io.arimadb.sql.query.QueryEngine;
import io.arimadb.sql.query.ResultColumn;
import io.arimadb.sql.query.RowCursor;
import io.arimadb.sql.query.relation.TableColumns;
import io.arimadb.sql.statement.Statement;
import io.arimadb.storage.Column;
import io.arimadb.storage.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Runs CREATE TABLE, DROP TABLE, TRUNCATE, GRANT and REVOKE. */
public record TableCommands(QueryEngine engine, QueryContext context) {
    public String createTable(Statement.CreateTable create) {
        if (!shouldSkipCreation(create.tableName(), create.ifNotExists())) {
            defineTable(create.tableName(), create.schema());
            create.notices().forEach(context::sendNotice);
        }
        return "CREATE TABLE";
    }

    public Plan planCreateTableAs(Statement.CreateTableAs create, List<PgType> declaredTypes) {
        PreparedQuery query = engine.prepare(create.query().sql(), declaredTypes, context);
        return new Plan(
                query.getParameterTypes(), null, parameters -> Result.ofTag(createTableAs(create, query, parameters)));
    }

    private String createTableAs(
            Statement.CreateTableAs create, PreparedQuery query, List<@Nullable Object> parameters) {
        String tableName = create.tableName();
        if (shouldSkipCreation(tableName, create.ifNotExists())) {
            return "CREATE TABLE AS";
        }
        query.refreshPlan(context);
        List<ResultColumn> columns = query.getColumns();
        if (columns.stream().anyMatch(column -> column.kind() == ResultColumn.Kind.MIXED_TIME_TEXT)) {
            throw createTimeTypeError("with a column that merges times and text");
        }
        boolean needsTimeType = columns.stream().anyMatch(column -> column.kind() == ResultColumn.Kind.TIME_TEXT);
        // Only the execution finds the time type, but the definition must be checked before a function has a side
        // effect.
        defineTable(tableName, deriveSchema(create, columns, PgType.TIMESTAMP));
        if (!create.withData()) {
            if (needsTimeType) {
                throw createTimeTypeError("WITH NO DATA");
            }
            return "CREATE TABLE AS";
        }
        try {
            return fillTable(create, query, parameters, needsTimeType);
        } catch (ArimadbException e) {
            // No other column of the new table is NOT NULL.
            throw e.getCode() != ErrorCode.NOT_NULL_VIOLATION
                    ? e
                    : new ArimadbException(
                            e.getCode(),
                            e.getMessage()
                                    + ": it is the time column of the new table; filter those rows, or write WITH (time_column = '') before AS",
                            e);
        }
    }

    private String fillTable(
            Statement.CreateTableAs create,
            PreparedQuery query,
            List<@Nullable Object> parameters,
            boolean needsTimeType) {
        String tableName = create.tableName();
        List<ResultColumn> columns = query.getColumns();
        InsertCommands inserts = new InsertCommands(engine, context);
        OptionalLong rowCount = needsTimeType
                ? OptionalLong.empty()
                : query.insertOnWorkers(
                        tableName,
                        inserts.selectColumns(tableName, List.of(), columns.size()),
                        /* upsert= */ null,
                        parameters,
                        context);
        if (rowCount.isPresent()) {
            return "SELECT " + rowCount.getAsLong();
        }
        try (RowCursor cursor = query.execute(parameters, context)) {
            if (needsTimeType) {
                if (cursor.getTimeTypes().size() != 1) {
                    throw createTimeTypeError("with times of several types");
                }
                context.getTransaction().dropTable(tableName);
                defineTable(
                        tableName,
                        deriveSchema(
                                create,
                                columns,
                                cursor.getTimeTypes().iterator().next()));
            }
            return "SELECT "
                    + inserts.insertQueryRows(
                            tableName, inserts.selectColumns(tableName, List.of(), columns.size()), columns, cursor);
        }
    }

    private static ArimadbException createTimeTypeError(String form) {
        return new ArimadbException(
                ErrorCode.FEATURE_NOT_SUPPORTED,
                "CREATE TABLE AS %s is not supported for the time column of a function whose first argument is a parameter or depends on another call; cast the column, as in time::timestamp"
                        .formatted(form));
    }

    private void defineTable(String tableName, TableSchema schema) {
        PgCatalog.checkTableName(
                context.isReservedName(tableName) ? TemporaryNames.removePrefix(tableName) : tableName);
        if (TableColumns.isMadlibOutput(schema)) {
            throw new ArimadbException(
                    ErrorCode.INVALID_TABLE_DEFINITION,
                    "the time column \"%s\" is reserved for the output tables of madlib.arima_train"
                            .formatted(TableColumns.HIDDEN_KEY));
        }
        context.getTransaction().createTable(tableName, schema);
    }

    static TableSchema deriveSchema(Statement.CreateTableAs create, List<ResultColumn> queryColumns, PgType timeType) {
        List<String> names = create.columnNames();
        if (names.size() > queryColumns.size()) {
            throw new ArimadbException(
                    ErrorCode.SYNTAX_ERROR,
                    names.size() + " column names were specified for a query with " + queryColumns.size() + " columns");
        }
        List<Column> columns = new ArrayList<>();
        for (ResultColumn column : queryColumns) {
            String name = columns.size() < names.size() ? names.get(columns.size()) : column.name();
            PgType type = column.kind() == ResultColumn.Kind.TIME_TEXT ? timeType : column.getValueType();
            columns.add(ColumnTypes.createColumn(name, type, false));
        }
        return TableSchema.of(columns, create.timeColumnName());
    }

    public String ignoreIndex(Statement.CreateIndex create) {
        Column timeColumn = context.getTransaction()
                .getWritableSchema(create.tableName(), Privilege.INSERT)
                .getTimeColumn();
        if (create.predicate() != null) {
            var _ = engine.prepare(
                    "SELECT 1 FROM public.%s WHERE (%s)"
                            .formatted(SqlQuoting.quoteIdentifier(create.tableName()), create.predicate()),
                    List.of(),
                    context);
        }
        context.sendNotice(
                timeColumn.equals(TableSchema.HIDDEN_KEY)
                        ? "CREATE INDEX has no effect"
                        : "CREATE INDEX has no effect; table \"%s\" is indexed only by its time column \"%s\""
                                .formatted(create.tableName(), timeColumn.name()));
        return "CREATE INDEX";
    }

    /** The tables must exist, since a command of one word that follows without a semicolon reads as a table name. */
    public String ignoreMaintenance(Statement.Maintenance maintenance) {
        try (ReadView view = context.getTransaction().openView()) {
            for (String tableName : maintenance.tableNames()) {
                if (PgCatalog.findView("", tableName).isEmpty()) {
                    var _ = view.getTable(tableName);
                }
            }
        }
        return maintenance.commandTag();
    }

    public String dropTables(Statement.DropTables drop) {
        for (String tableName : drop.tableNames()) {
            if (drop.ifExists() && !ViewCommands.hasRelation(tableName, context)) {
                context.sendNotice("table \"%s\" does not exist, skipping".formatted(tableName));
            } else {
                context.getTransaction().dropTable(tableName);
            }
        }
        return "DROP TABLE";
    }

    public String truncateTables(Statement.Truncate truncate) {
        truncate.tableNames().forEach(context.getTransaction()::truncateTable);
        return "TRUNCATE TABLE";
    }

    public String changeGrants(Statement.ChangeGrants change) {
        try (ReadView view = context.getTransaction().openView()) {
            List<TableDescription> tables = change.tableNames().isEmpty()
                    ? view.listTables().stream()
                            .filter(table -> !TemporaryNames.isTemporary(table.name()))
                            .toList()
                    // Every user can read a view, and none can write it.
                    : change.tableNames().stream()
                            .filter(name -> !change.grants().isEmpty()
                                    || view.findView(name).isEmpty())
                            .map(view::getTable)
                            .toList();
            for (TableDescription table : tables) {
                context.getTransaction().changeGrants(table.name(), change.grants(), change.isGranted());
                if (!change.isGranted()
                        && change.grants().stream()
                                .anyMatch(grant -> grant.grantee().equals(table.owner()))) {
                    context.sendWarning("user \"%s\" owns table \"%s\" and keeps all privileges on it"
                            .formatted(table.owner(), table.name()));
                }
            }
        }
        change.notices().forEach(context::sendNotice);
        return change.isGranted() ? "GRANT" : "REVOKE";
    }

    private boolean shouldSkipCreation(String tableName, boolean ifNotExists) {
        boolean shouldSkip = ifNotExists && ViewCommands.hasRelation(tableName, context);
        if (shouldSkip) {
            context.sendNotice("relation \"%s\" already exists, skipping".formatted(tableName));
        }
        return shouldSkip;
    }
}
