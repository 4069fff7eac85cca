package io.arimadb.sql.query.plan;

import io.arimadb.expression.bound.BoundExpression.ColumnReference;
import io.arimadb.expression.bound.ColumnCondition.Form;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import io.arimadb.sql.query.ResultColumn;
import io.arimadb.sql.query.syntax.Node;
import io.arimadb.sql.query.syntax.Nodes;
import io.arimadb.sql.query.translate.BuiltInFunctions;
import io.arimadb.sql.query.translate.FromTranslator;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A SELECT as one table in its FROM clause sees it. */
record SelectBlock(Node select, Node table, Compiler compiler, List<Node> commonTables, MergedColumns mergedColumns) {
    /** Returns whether the table is the whole FROM clause and no WHERE condition remains. */
    boolean isUnfiltered() {
        return isSingleTable() && !select.hasValue("where_clause");
    }

    boolean isSingleTable() {
        return !select.getNode("from_table").hasType("JOIN");
    }

    static boolean isGrouped(Node select) {
        return select.hasValue("group_sets")
                || select.hasValue("having")
                || !select.getText("aggregate_handling").equals("STANDARD_HANDLING");
    }

    /** Returns whether {@code expression} is a reference to the table's column {@code columnName}. */
    boolean isColumn(Node expression, String columnName) {
        List<String> names = expression.getTexts("column_names");
        return !table.hasValue("column_name_alias")
                && (!table.hasValue(FromTranslator.VISIBLE_COLUMNS)
                        || table.getTexts(FromTranslator.VISIBLE_COLUMNS).contains(columnName))
                && ((names.equals(List.of(columnName)) && !mergedColumns.canChangeType(columnName))
                        || names.equals(List.of(table.getText("alias"), columnName)));
    }

    ColumnReference createReference(String columnName, SqlType type) {
        return new ColumnReference(table.getText("alias"), columnName, type);
    }

    /** Returns the one of the table's {@code columns} that {@code expression} refers to. */
    Optional<ColumnReference> findColumn(Node expression, List<ColumnReference> columns) {
        List<String> names = expression.getTexts("column_names");
        return !names.isEmpty() && isColumn(expression, names.getLast())
                ? columns.stream()
                        .filter(column -> column.name().equals(names.getLast()))
                        .findFirst()
                : Optional.empty();
    }

    /** Returns the matching nodes of the select list. */
    List<Node> findInSelectList(Predicate<Node> predicate) {
        return select.getNodes("select_list").stream()
                .flatMap(column -> column.findAll(predicate).stream())
                .toList();
    }

    /**
     * Returns the WHERE conditions that compare {@code column} with a constant. They are removed from a single-table
     * query. In a join they stay, to reject the rows that an outer join pads with NULLs.
     */
    KeyCondition extractCondition(ResultColumn column) {
        return new KeyCondition(extractKeyTerms(column, Form.INTERVAL));
    }

    /** As {@link #extractCondition}, for the constants that the text {@code column} must equal. */
    List<Constant> extractRequiredValues(ResultColumn column) {
        return extractKeyTerms(column, Form.STRING_EQUALITY).stream()
                .map(ScanCondition::getRequiredValue)
                .toList();
    }

    private List<ScanCondition> extractKeyTerms(ResultColumn column, Form form) {
        List<ColumnReference> columns = List.of(createReference(column.name(), SqlType.of(column.type())));
        return extractConjuncts(
                term -> ScanCondition.bindTerm(term, columns, Set.of(form), /* parsesStrings= */ true, this));
    }

    /**
     * Returns what {@code translator} makes of the terms that AND joins in WHERE. A single-table query loses the terms
     * for which that is not empty.
     */
    <T> List<T> extractConjuncts(Function<Node, Optional<T>> translator) {
        List<T> translations = new ArrayList<>();
        List<Node> remaining = new ArrayList<>();
        for (Node conjunct : select.findNode("where_clause").stream()
                .flatMap(SelectBlock::getConjuncts)
                .toList()) {
            Optional<T> found = translator.apply(conjunct);
            found.ifPresent(translations::add);
            if (found.isEmpty() || !isSingleTable()) {
                remaining.add(conjunct);
            }
        }
        if (remaining.size() > 1) {
            select.getNode("where_clause").setField("children", remaining);
        } else {
            select.setField("where_clause", remaining.isEmpty() ? null : remaining.getFirst());
        }
        return translations;
    }

    /** Compiles {@code expression} if it has the same value for all rows of the statement. */
    Optional<Constant> findConstant(Node expression, PgType expectedType) {
        // A condition in a join is evaluated twice, and a subquery could give two different values.
        if (BuiltInFunctions.dependsOnRow(expression)
                || (!isSingleTable() && expression.containsMatch(Node::isQuery))) {
            return Optional.empty();
        }
        // The constant would evaluate a common table expression again, and could see other values than the query.
        if (expression.containsMatch(node -> node.hasType("BASE_TABLE"))
                && commonTables.stream().anyMatch(common -> common.containsMatch(BuiltInFunctions::isVolatile))) {
            return Optional.empty();
        }
        // A constant of type regclass is its name, whereas the query compares its oid.
        boolean mayBeOid = expectedType != PgType.TEXT
                && expression.containsMatch(
                        node -> node.isQuery() || node.getFunctionName().startsWith("to_reg"));
        // A correlated subquery fails to compile on its own.
        return Compiler.tryCompile(
                        () -> compiler.compileConstant(guardConstant(expression), expectedType, commonTables))
                .filter(constant -> !mayBeOid || constant.type() != PgType.TEXT);
    }

    /** A scan evaluates its constants before the terms of WHERE that test only parameters. Unless those hold, no row matches, so NULL can replace a call that may fail. */
    private Node guardConstant(Node expression) {
        if (!expression.containsMatch(node -> node.hasClass("FUNCTION"))) {
            return expression;
        }
        List<Node> failedGuards = new ArrayList<>();
        for (Node term : FromPlanner.listConjuncts(select, "where_clause")) {
            if (term.containsMatch(expression::equals)) {
                return failedGuards.isEmpty()
                        ? expression
                        : Nodes.createCase(failedGuards, Nodes.createNull(), expression);
            }
            if (term.containsMatch(node -> node.hasClass("PARAMETER"))
                    && !term.containsMatch(node -> node.hasClass("COLUMN_REF") || node.isQuery())
                    && !BuiltInFunctions.dependsOnRow(term)) {
                failedGuards.add(Nodes.createComparison("COMPARE_DISTINCT_FROM", term, Nodes.createBoolean(true)));
            }
        }
        return expression;
    }

    static Stream<Node> getConjuncts(Node condition) {
        return condition.hasType("CONJUNCTION_AND")
                ? condition.getNodes("children").stream().flatMap(SelectBlock::getConjuncts)
                : Stream.of(condition);
    }
}
