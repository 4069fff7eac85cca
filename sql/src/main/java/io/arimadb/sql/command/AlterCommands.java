package io.arimadb.sql.command;

import com.google.common.collect.Lists;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.TemporaryNames;
import io.arimadb.coordinator.catalog.UnboundViews;
import io.arimadb.coordinator.table.ReadView;
import io.arimadb.coordinator.table.Transaction;
import io.arimadb.expression.token.SqlQuoting;
import io.arimadb.expression.token.TokenCursor;
import io.arimadb.sql.pgcatalog.PgCatalog;
import io.arimadb.sql.query.QueryContext;
import io.arimadb.sql.query.QueryEngine;
import io.arimadb.sql.query.relation.TableColumns;
import io.arimadb.sql.statement.Statement;
import io.arimadb.storage.Column;
import io.arimadb.storage.SeriesDictionary;
import io.arimadb.storage.TableSchema;
import java.util.List;
import java.util.Optional;

/** Runs ALTER TABLE. */
public record AlterCommands(QueryEngine engine, QueryContext context) {
    private static final String COMMAND_TAG = "ALTER TABLE";
    private static final String STAGED_NAME = "arimadb altered table";

    public String renameTable(Statement.RenameTable rename) {
        if (!shouldSkip(rename.tableName(), rename.ifExists())) {
            PgCatalog.checkTableName(rename.newName());
            context.getTransaction()
                    .renameTable(
                            rename.tableName(),
                            TemporaryNames.isTemporary(rename.tableName())
                                    ? context.reserveTemporaryName(rename.newName())
                                    : rename.newName());
        }
        return COMMAND_TAG;
    }

    /** Every block has all columns of its table, so the rows are copied to a new one, which replaces it. */
    public String addColumns(Statement.AddColumns add) {
        if (!shouldSkip(add.tableName(), add.ifExists())) {
            context.getTransaction()
                    .runOnOneSnapshot(() -> copyWithColumns(add))
                    .ifPresent(SuccessorTable::catchUpAndReplace);
            add.notices().forEach(context::sendNotice);
        }
        return COMMAND_TAG;
    }

    /** Returns the copy, unless no column is added or the copy has replaced the table already. */
    private Optional<SuccessorTable> copyWithColumns(Statement.AddColumns add) {
        Transaction transaction = context.getTransaction();
        TableSnapshot table;
        TableSchema schema;
        SeriesDictionary series;
        try (ReadView view = transaction.openView()) {
            CatalogState state = view.getCatalogState();
            table = state.getTable(add.tableName());
            state.checkOwner(context.getUserIdentity(), table);
            schema = extendSchema(table, add.columns());
            List<Column> addedColumns = schema.getNamedColumns().stream()
                    .filter(column -> !table.schema().columns().contains(column))
                    .toList();
            UnboundViews.checkAddedColumns(state, table.name(), Lists.transform(addedColumns, Column::name));
            series = view.getSeries(table.name());
        }
        if (schema.equals(table.schema())) {
            return Optional.empty();
        }
        String stagedName = context.reserveTemporaryName(STAGED_NAME);
        transaction.createTable(stagedName, schema);
        SuccessorTable successor = new SuccessorTable(transaction, table, stagedName, schema);
        successor.copySeries(series);
        Statement.Query rows = new Statement.Query("SELECT * FROM public." + SqlQuoting.quoteIdentifier(table.name()));
        var _ = new InsertCommands(engine, context)
                .planInsertQuery(new Statement.InsertQuery(stagedName, List.of(), rows), List.of())
                .action()
                .apply(List.of());
        if (successor.canCatchUp()) {
            return Optional.of(successor);
        }
        transaction.replaceTable(table.name(), stagedName);
        return Optional.empty();
    }

    private TableSchema extendSchema(TableSnapshot table, List<Statement.AddedColumn> additions) {
        TableSchema schema = table.schema();
        if (TableColumns.isMadlibOutput(schema)) {
            throw TokenCursor.createUnsupportedError("adding a column to an output table of madlib.arima_train");
        }
        for (Statement.AddedColumn addition : additions) {
            String name = addition.column().name();
            String message = "column \"%s\" of table \"%s\" already exists".formatted(name, table.name());
            if (schema.columns().stream().noneMatch(column -> column.name().equals(name))) {
                schema = schema.plusColumns(List.of(addition.column()));
            } else if (addition.ifNotExists()) {
                context.sendNotice(message + ", skipping");
            } else {
                throw new ArimadbException(ErrorCode.DUPLICATE_COLUMN, message);
            }
        }
        return schema;
    }

    private boolean shouldSkip(String tableName, boolean ifExists) {
        boolean shouldSkip = ifExists && !ViewCommands.hasRelation(tableName, context);
        if (shouldSkip) {
            context.sendNotice("table \"%s\" does not exist, skipping".formatted(tableName));
        }
        return shouldSkip;
    }
}
