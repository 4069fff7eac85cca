package io.arimadb.sql.command;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.UnboundViews;
import io.arimadb.coordinator.table.ReadView;
import io.arimadb.expression.SqlLimits;
import io.arimadb.expression.token.SqlQuoting;
import io.arimadb.rpc.proto.StoredView;
import io.arimadb.sql.pgcatalog.PgCatalog;
import io.arimadb.sql.query.PreparedQuery;
import io.arimadb.sql.query.QueryContext;
import io.arimadb.sql.query.QueryEngine;
import io.arimadb.sql.query.ResultColumn;
import io.arimadb.sql.query.relation.TableName;
import io.arimadb.sql.statement.Statement;
import java.time.LocalDate;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Runs CREATE VIEW and DROP VIEW. */
public record ViewCommands(QueryEngine engine, QueryContext context) {
    private static final int MAX_QUERY_CHARS = 100_000;

    public String createView(Statement.CreateView create) {
        String name = create.viewName();
        PgCatalog.checkTableName(name);
        SqlLimits.checkLimit(
                "the length of a view's query", create.query().sql().length(), MAX_QUERY_CHARS);
        PreparedQuery query = engine.prepare(create.query().sql(), List.of(), context);
        Plan.checkNoParameters(query.getParameterTypes());
        Map<String, List<String>> columnNamesByRelation = query.getColumnNamesByRelation(context);
        columnNamesByRelation.keySet().forEach(TableName::checkPermanent);
        StoredView view = StoredView.newBuilder()
                .setName(name)
                .setQuery(create.query().sql())
                .addAllColumns(describeColumns(create.columnNames(), query.getColumns()))
                .addAllRelations(describeRelations(columnNamesByRelation))
                .setTimeZone(context.getTimeZone().getId())
                .setCreationDay(
                        Math.toIntExact(LocalDate.now(context.getTimeZone()).toEpochDay()))
                .build();
        checkUnboundReaders(view);
        context.getTransaction().createView(view, create.mayReplace());
        // The expansion refuses a cycle and a call with a side effect.
        var _ = engine.prepare("SELECT * FROM public." + SqlQuoting.quoteIdentifier(name), List.of(), context);
        return "CREATE VIEW";
    }

    public String dropViews(Statement.DropViews drop) {
        for (String name : drop.viewNames()) {
            if (drop.ifExists() && !hasRelation(name, context)) {
                context.sendNotice("view \"%s\" does not exist, skipping".formatted(name));
            } else {
                context.getTransaction().dropView(name);
            }
        }
        return "DROP VIEW";
    }

    /** Returns whether a table or a view has the catalog's name {@code name}. */
    static boolean hasRelation(String name, QueryContext context) {
        try (ReadView view = context.getTransaction().openView()) {
            return view.findView(name).isPresent() || view.findTable(name).isPresent();
        }
    }

    private void checkUnboundReaders(StoredView replacement) {
        try (ReadView tables = context.getTransaction().openView()) {
            tables.findView(replacement.getName())
                    .ifPresent(existing -> UnboundViews.checkAddedColumns(
                            tables.getCatalogState(),
                            existing.getName(),
                            Sets.difference(getColumnNames(replacement), getColumnNames(existing))));
        }
    }

    private static Set<String> getColumnNames(StoredView view) {
        return Set.copyOf(Lists.transform(view.getColumnsList(), StoredView.Column::getName));
    }

    private static List<StoredView.Relation> describeRelations(Map<String, List<String>> columnNamesByRelation) {
        return columnNamesByRelation.entrySet().stream()
                .filter(entry -> !entry.getValue().isEmpty())
                .map(entry -> StoredView.Relation.newBuilder()
                        .setName(entry.getKey())
                        .addAllColumnNames(entry.getValue())
                        .build())
                .toList();
    }

    private static List<StoredView.Column> describeColumns(List<String> names, List<ResultColumn> queryColumns) {
        if (names.size() > queryColumns.size()) {
            throw new ArimadbException(
                    ErrorCode.SYNTAX_ERROR,
                    "%d column names were specified for a query with %d columns"
                            .formatted(names.size(), queryColumns.size()));
        }
        Map<String, StoredView.Column> columnsByName = new LinkedHashMap<>();
        for (ResultColumn column : queryColumns) {
            String name = columnsByName.size() < names.size() ? names.get(columnsByName.size()) : column.name();
            StoredView.Column stored = StoredView.Column.newBuilder()
                    .setName(name)
                    .setQueryName(column.name())
                    .setTypeOid(column.type().getOid())
                    .build();
            if (columnsByName.put(name, stored) != null) {
                throw new ArimadbException(
                        ErrorCode.DUPLICATE_COLUMN, "column \"%s\" specified more than once".formatted(name));
            }
        }
        return List.copyOf(columnsByName.values());
    }
}
