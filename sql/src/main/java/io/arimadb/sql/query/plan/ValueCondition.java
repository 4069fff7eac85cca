package io.arimadb.sql.query.plan;

import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.expression.type.KeySet;
import io.arimadb.expression.type.PgType;
import io.arimadb.sql.query.ResultColumn;
import io.arimadb.sql.query.relation.TableColumns;
import io.arimadb.sql.query.syntax.Node;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnFilter;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** A WHERE term on one column that the workers evaluate: a comparison, BETWEEN, IS NULL, or the negation of one. */
record ValueCondition(Function<Execution, ColumnFilter> evaluator) {
    /** A scan holds and sends the filters once for each block. */
    private static final int MAX_COUNT = 32;

    /** Removes these terms from a single-table {@code block}. */
    static List<ValueCondition> extractAll(TableSchema schema, SelectBlock block) {
        AtomicInteger count = new AtomicInteger();
        return block.extractConjuncts(term -> {
            List<ValueCondition> conditions = block.isSingleTable() && count.get() < MAX_COUNT
                    ? translateTerm(term, false, schema, block)
                    : List.of();
            count.addAndGet(conditions.size());
            return conditions;
        });
    }

    ColumnFilter evaluate(Execution execution) {
        return evaluator.apply(execution);
    }

    /** Returns the condition that is equivalent to {@code term}, or none. */
    private static List<ValueCondition> translateTerm(
            Node term, boolean isNegated, TableSchema schema, SelectBlock block) {
        if (term.hasType("OPERATOR_NOT")) {
            return translateTerm(term.getNodes("children").getFirst(), !isNegated, schema, block);
        }
        List<Column> columns = TableColumns.getVisibleColumns(schema);
        for (Node operand : term.getChildren()) {
            List<String> names = operand.getTexts("column_names");
            for (int index = 0; !names.isEmpty() && index < columns.size(); index++) {
                String name = columns.get(index).name();
                if (name.equals(names.getLast()) && block.isColumn(operand, name)) {
                    return translateColumnTerm(term, isNegated, index, columns.get(index), block);
                }
            }
        }
        return List.of();
    }

    private static List<ValueCondition> translateColumnTerm(
            Node term, boolean isNegated, int columnIndex, Column column, SelectBlock block) {
        if (term.hasType("OPERATOR_IS_NULL") || term.hasType("OPERATOR_IS_NOT_NULL")) {
            boolean matchesNull = term.hasType("OPERATOR_IS_NULL") != isNegated;
            return List.of(new ValueCondition(_ ->
                    new ColumnFilter(columnIndex, matchesNull ? KeyRangeSet.EMPTY : KeyRangeSet.ALL, matchesNull)));
        }
        if (!column.type().isNumeric() && !column.type().isTemporal()) {
            return List.of();
        }
        if (term.hasClass("COMPARISON") && term.hasType("COMPARE_NOTEQUAL")) {
            Node equality = Node.create()
                    .setField("class", "COMPARISON")
                    .setField("type", "COMPARE_EQUAL")
                    .setField("left", term.getNode("left"))
                    .setField("right", term.getNode("right"));
            return translateColumnTerm(equality, !isNegated, columnIndex, column, block);
        }
        PgType type = ColumnTypes.toPgType(column.type());
        List<Comparison> comparisons = block.findComparisons(
                term, new ResultColumn(column.name(), column.declaredNumeric() ? PgType.NUMERIC : type));
        // The translator reports an operand of the wrong type.
        if (comparisons.isEmpty()
                || !comparisons.stream()
                        .allMatch(comparison ->
                                isComparable(column, comparison.operand().type()))) {
            return List.of();
        }
        return List.of(new ValueCondition(
                execution -> new ColumnFilter(columnIndex, findRanks(type, comparisons, isNegated, execution), false)));
    }

    private static boolean isComparable(Column column, PgType operandType) {
        return switch (operandType) {
            case UNKNOWN -> true;
            case INT2, INT4, INT8, FLOAT4, FLOAT8, NUMERIC -> column.type().isNumeric();
            case DATE, TIMESTAMP, TIMESTAMPTZ -> column.type().isTemporal();
            default -> false;
        };
    }

    /** A conjunction is false where one of its comparisons is, and a comparison with NULL is never true or false. */
    private static KeyRangeSet findRanks(
            PgType type, List<Comparison> comparisons, boolean isNegated, Execution execution) {
        if (!isNegated) {
            return new KeyRangeSet(new KeyCondition(type, comparisons).evaluate(execution));
        }
        List<KeyRange> ranks = new ArrayList<>();
        for (Comparison comparison : comparisons) {
            Value operand = comparison.operand().evaluate(execution);
            if (operand.object() != null) {
                KeySet matches = KeySet.findMatches(
                        type, comparison.operator(), operand.object(), operand.type(), execution.getTimeZone());
                ranks.addAll(new KeyRangeSet(matches.getRanges()).subtractFrom(KeyRange.ALL));
            }
        }
        return new KeyRangeSet(ranks);
    }
}
