package io.arimadb.sql.query.plan;

import com.google.common.collect.Lists;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.table.TableDescription;
import io.arimadb.rpc.proto.StoredView;
import io.arimadb.sql.function.Functions;
import io.arimadb.sql.pgcatalog.PgCatalog;
import io.arimadb.sql.query.InputRows;
import io.arimadb.sql.query.ResultColumn;
import io.arimadb.sql.query.relation.SqlFunction;
import io.arimadb.sql.query.relation.TableColumns;
import io.arimadb.sql.query.relation.View;
import io.arimadb.sql.query.syntax.ColumnNames;
import io.arimadb.sql.query.syntax.Node;
import io.arimadb.sql.query.syntax.Nodes;
import io.arimadb.sql.query.syntax.RepeatedKeys;
import io.arimadb.sql.query.syntax.SqlParser;
import io.arimadb.sql.view.Views;
import io.arimadb.storage.Column;
import io.arimadb.storage.TableSchema;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Resolves every table reference of a query to a {@link Source}, a catalog view or a common table expression. Any
 * other kind of reference or statement is refused, so a query cannot reach DuckDB's own tables and table functions.
 */
final class Analyzer {
    private final Compiler compiler;
    private final boolean pushesDown;
    /** The analyzed common table expressions in scope, outermost first. */
    private final List<Node> commonTables;
    /** Their names, and those of the enclosing recursive ones. */
    private final Set<String> commonTableNames;

    private Analyzer(Compiler compiler, boolean pushesDown, List<Node> commonTables, Set<String> commonTableNames) {
        this.pushesDown = pushesDown;
        this.compiler = compiler;
        this.commonTables = new ArrayList<>(commonTables);
        this.commonTableNames = new HashSet<>(commonTableNames);
    }

    /** Resolves {@code query} in place. Without {@code pushesDown}, every clause stays in the query. */
    static void resolveQuery(Node query, Compiler compiler, boolean pushesDown) {
        new Analyzer(compiler, pushesDown, List.of(), Set.of()).analyzeQuery(query);
    }

    private void analyzeQuery(Node query) {
        List<Node> definitions = query.getNode("cte_map").getNodes("map");
        for (int index = 0; index < definitions.size(); index++) {
            Node commonTable = definitions.get(index);
            if (query.isTrue(SqlParser.MAY_BE_RECURSIVE)) {
                checkNoForwardReference(commonTable, definitions.subList(index + 1, definitions.size()));
            }
            analyzeTree(commonTable);
            commonTableNames.add(commonTable.getText("key"));
            commonTables.add(commonTable.setField("key", encodeCommonTableName(commonTable.getText("key"))));
        }
        switch (query.getText("type")) {
            case "SELECT_NODE" -> analyzeSelect(query);
            case "SET_OPERATION_NODE" -> query.getChildren("cte_map").forEach(this::analyzeTree);
            case "RECURSIVE_CTE_NODE" -> {
                commonTableNames.add(query.getText("cte_name"));
                query.setField("cte_name", encodeCommonTableName(query.getText("cte_name")));
                query.getChildren("cte_map").forEach(this::analyzeTree);
            }
            default -> throw createUnsupportedError("a data-modifying statement in a query");
        }
    }

    /** With RECURSIVE, a name hides a table in the whole WITH clause, but DuckDB resolves only earlier definitions. */
    private static void checkNoForwardReference(Node commonTable, List<Node> remainingDefinitions) {
        for (Node definition : remainingDefinitions) {
            String name = definition.getText("key");
            boolean isDefinedInside = commonTable.getChildren().stream()
                    .anyMatch(child ->
                            child.containsMatch(node -> node.getText("cte_name").equals(name)
                                    || node.getText("key").equals(name)));
            if (!isDefinedInside
                    && commonTable.containsMatch(node -> node.hasType("BASE_TABLE")
                            && !node.hasValue("schema_name")
                            && node.getText("table_name").equals(name))) {
                throw createUnsupportedError(
                        "a reference to \"%s\" before its definition in WITH RECURSIVE".formatted(name));
            }
        }
    }

    private void analyzeTree(Node node) {
        if (node.isQuery()) {
            new Analyzer(compiler, pushesDown, commonTables, commonTableNames).analyzeQuery(node);
            return;
        }
        if (findFunction(node).isPresent()) {
            throw new ArimadbException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "%1$s cannot be part of an expression; write SELECT * FROM %1$s(...)"
                            .formatted(node.getFunctionName()));
        }
        List<String> names = node.getTexts("column_names");
        if (names.size() == 3 && (names.getFirst().equals("public") || PgCatalog.isSystemSchema(names.getFirst()))) {
            node.setField("column_names", names.subList(1, 3));
        }
        node.getChildren().forEach(this::analyzeTree);
    }

    private void analyzeSelect(Node select) {
        moveFunctionToFromClause(select);
        RepeatedKeys.replaceWithPositions(select);
        RepeatedKeys.hashSubqueries(select);
        ColumnNames.assignAliases(select);
        select.getChildren("cte_map", "from_table").forEach(this::analyzeTree);
        Node from = select.getNode("from_table");
        resolveTable(from, select, new MergedColumns(from, this::findSchema));
    }

    /** Rewrites {@code SELECT f(...)} to {@code SELECT * FROM f(...)}. */
    private static void moveFunctionToFromClause(Node select) {
        List<Node> columns = select.getNodes("select_list");
        if (columns.size() == 1
                && select.getNode("from_table").hasType("EMPTY")
                && !select.hasValue("where_clause")
                && findFunction(columns.getFirst()).isPresent()) {
            Node call = columns.getFirst();
            select.setField(
                    "from_table",
                    Node.create()
                            .setField("type", "TABLE_FUNCTION")
                            .setField("alias", call.getText("alias"))
                            .setField("function", call));
            select.setField("select_list", List.of(Nodes.createStar()));
        }
    }

    private Optional<TableSchema> findSchema(Node table) {
        String name = table.getText("table_name");
        return table.hasType("BASE_TABLE")
                        && !table.hasValue("column_name_alias")
                        && !commonTableNames.contains(name)
                        && Set.of("", "public").contains(table.getText("schema_name"))
                ? compiler.getScope()
                        .getTables()
                        .findTable(compiler.getNames().resolveTable(table))
                        .map(TableDescription::schema)
                : Optional.empty();
    }

    private void resolveTable(Node table, Node select, MergedColumns mergedColumns) {
        if (table.hasValue("sample") || select.hasValue("sample")) {
            throw createUnsupportedError("TABLESAMPLE");
        }
        switch (table.getText("type")) {
            case "EMPTY", "SUBQUERY", "EXPRESSION_LIST" -> analyzeTree(table);
            case "JOIN" -> {
                resolveTable(table.getNode("left"), select, mergedColumns);
                resolveTable(table.getNode("right"), select, mergedColumns);
                table.getChildren("left", "right").forEach(this::analyzeTree);
            }
            case "BASE_TABLE" -> resolveName(table, select, mergedColumns);
            case "TABLE_FUNCTION" -> resolveFunction(table);
            default -> throw createUnsupportedError("this kind of FROM item");
        }
    }

    private void resolveName(Node table, Node select, MergedColumns mergedColumns) {
        String name = table.getText("table_name");
        String schema = table.getText("schema_name");
        setDefaultAlias(table, name);
        Optional<String> catalogView = PgCatalog.findView(schema, name)
                .filter(_ -> !schema.isEmpty() || !compiler.getNames().isSystemViewHidden(name));
        InputRows input = compiler.getScope().getContext().getInputRows().get(name);
        if (table.hasValue("catalog_name")) {
            throw createUnsupportedError("a database name in a table reference");
        } else if (schema.isEmpty() && commonTableNames.contains(name)) {
            table.setField("table_name", encodeCommonTableName(name));
        } else if (input != null) {
            compiler.replaceTable(table, new InputSource(name, input.schema()));
        } else if (catalogView.isPresent()) {
            table.setField("table_name", catalogView.get());
        } else if (!schema.isEmpty() && !schema.equals("public")) {
            throw new ArimadbException(
                    ErrorCode.UNDEFINED_TABLE, "relation \"%s.%s\" does not exist".formatted(schema, name));
        } else {
            resolveRelation(new SelectBlock(
                    pushesDown ? select : Nodes.createSelect(Nodes.createStar(), List.of()),
                    table,
                    compiler,
                    commonTables,
                    mergedColumns));
        }
    }

    /** Resolves the table of {@code block}, which is in the schema {@code public}. */
    private void resolveRelation(SelectBlock block) {
        Node table = block.table();
        NameResolver names = compiler.getNames();
        String name = names.resolveTable(table);
        View<?> systemView = Views.findView(name)
                .filter(_ -> !names.isSystemViewHidden(name))
                .orElse(null);
        if (systemView != null) {
            bindColumns(table, name, Lists.transform(systemView.rowType().getColumns(), ResultColumn::name));
            compiler.replaceTable(table, ViewSource.create(systemView, block));
        } else if (names.findStoredView(name).orElse(null) instanceof StoredView view) {
            bindColumns(table, name, Lists.transform(view.getColumnsList(), StoredView.Column::getName));
            compiler.getViews().expandView(block, view);
            // The statement's common tables do not hide a view's tables.
            new Analyzer(compiler, pushesDown, List.of(), Set.of()).analyzeTree(table);
        } else {
            TableDescription description = compiler.getScope().getTables().getTable(name);
            bindColumns(
                    table, name, Lists.transform(TableColumns.getVisibleColumns(description.schema()), Column::name));
            compiler.replaceTable(table, TablePushdown.createSource(description, block));
        }
    }

    private void bindColumns(Node table, String catalogName, List<String> columnNames) {
        compiler.getNames().recordColumns(table, catalogName, columnNames);
        compiler.getViews().restrictColumns(table, catalogName, columnNames);
    }

    private void resolveFunction(Node table) {
        Node call = table.getNode("function");
        String name = call.getFunctionName();
        boolean hasOrdinality = table.getText("with_ordinality").equals("WITH_ORDINALITY");
        call.getChildren().forEach(this::analyzeTree);
        setDefaultAlias(table, name);
        Optional<SqlFunction<?>> function = findFunction(call);
        if (function.isPresent()) {
            if (hasOrdinality) {
                throw createUnsupportedError("WITH ORDINALITY on " + name);
            }
            SqlFunction<?> overload = Functions.selectOverload(
                    function.get(),
                    call.getNodes("arguments").stream()
                            .map(argument -> argument.getText("name"))
                            .toList());
            compiler.replaceCall(table, () -> FunctionSource.create(overload, call, compiler, commonTables));
        }
    }

    static Optional<SqlFunction<?>> findFunction(Node node) {
        String schema = node.getText("schema");
        String prefix = schema.isEmpty() || schema.equals("public") ? "" : schema + ".";
        return node.hasClass("FUNCTION") ? Functions.findFunction(prefix + node.getFunctionName()) : Optional.empty();
    }

    /** DuckDB ignores case, so each capital is marked. The suffix keeps the name from resolving to an object of DuckDB. */
    private static String encodeCommonTableName(String name) {
        return name.replaceAll("[A-Z^]", "^$0") + ":cte";
    }

    private static void setDefaultAlias(Node table, String alias) {
        if (!table.hasValue("alias")) {
            table.setField("alias", alias);
        }
    }

    private static ArimadbException createUnsupportedError(String feature) {
        return new ArimadbException(ErrorCode.FEATURE_NOT_SUPPORTED, feature + " is not supported");
    }
}
