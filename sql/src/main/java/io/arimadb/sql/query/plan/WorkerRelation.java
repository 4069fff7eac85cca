package io.arimadb.sql.query.plan;

import io.arimadb.expression.bound.BoundExpression;
import io.arimadb.expression.bound.BoundExpression.Cast;
import io.arimadb.expression.bound.BoundExpression.InputColumn;
import io.arimadb.expression.bound.Expressions;
import io.arimadb.expression.evaluator.Values;
import io.arimadb.expression.plan.AggregateCall;
import io.arimadb.expression.plan.Operator;
import io.arimadb.expression.plan.Operator.Aggregation;
import io.arimadb.expression.plan.Operator.Exchange;
import io.arimadb.expression.plan.Operator.Join;
import io.arimadb.expression.plan.Operator.Projection;
import io.arimadb.expression.plan.Operator.Window;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import io.arimadb.sql.query.translate.ColumnBindings;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** The operators that have been moved to the workers so far, for the rows of one table. Mutable. */
final class WorkerRelation {
    private final TableSource scan;
    private final List<Operator> operators = new ArrayList<>();
    private final List<Broadcast> broadcasts = new ArrayList<>();

    /** Those that the last operator returns. */
    private int columnCount;

    private boolean hasDroppedOrder;

    WorkerRelation(TableSource scan) {
        this.scan = scan;
        columnCount = scan.schema().columns().size();
    }

    /** Returns {@code expression} in a type that vectors hold, if there is one. An exact numeric becomes its text. */
    static Optional<BoundExpression> toVectorForm(BoundExpression expression) {
        return expression.type().isDecimal()
                ? Optional.of(
                        expression instanceof Cast cast
                                        && cast.isForComparison()
                                        && cast.operand().type().isString()
                                ? cast.operand()
                                : new Cast(expression, SqlType.of(PgType.TEXT), /* isForComparison= */ false))
                : Optional.of(expression)
                        .filter(_ -> Values.findVectorType(expression.type()).isPresent());
    }

    /** Returns the value of type {@code type} whose {@link #toVectorForm} is the column at {@code index}. */
    static BoundExpression readColumn(int index, SqlType type) {
        return type.isDecimal()
                // No comparison converts text to numeric, so this flag marks a text that needs no normalization.
                ? new Cast(new InputColumn(index, SqlType.of(PgType.TEXT)), type, /* isForComparison= */ true)
                : new InputColumn(index, type);
    }

    int getColumnCount() {
        return columnCount;
    }

    int getOperatorCount() {
        return operators.size();
    }

    /** Returns whether the rows were to have an order, which workers do not keep. */
    boolean hasDroppedOrder() {
        return hasDroppedOrder;
    }

    void setDroppedOrder(boolean isDropped) {
        hasDroppedOrder = isDropped;
    }

    void addOperator(Operator operator) {
        operators.add(operator);
        columnCount = switch (operator) {
            case Projection projection -> projection.expressions().size();
            case Join join -> columnCount + join.columnCount();
            case Aggregation aggregation ->
                aggregation.keyIndexes().size() + aggregation.calls().size();
            case Window window -> columnCount + window.calls().size();
            default -> columnCount;
        };
    }

    /**
     * Adds a filter before the joins whose columns it does not read, so that it guards their keys and conditions. A {@code condition} that
     * can fail stays after all filters, which may guard it, and precedes only a join whose key can fail too.
     */
    void addFilter(BoundExpression condition) {
        boolean canFail = Expressions.canFailOnRow(condition);
        int usedColumnCount = Expressions.findInputColumns(condition).length();
        int insertionIndex = operators.size();
        for (int index = operators.size() - 1; index >= 0; index--) {
            Operator operator = operators.get(index);
            if (operator instanceof Join join
                    ? usedColumnCount > join.firstColumnIndex()
                    : canFail || !(operator instanceof Operator.Filter)) {
                break;
            }
            if (operator.listExpressions().stream().anyMatch(Expressions::canFailOnRow)
                    || (!canFail && operator instanceof Join)) {
                insertionIndex = index;
            }
        }
        operators.add(insertionIndex, new Operator.Filter(condition));
    }

    void addJoin(Broadcast broadcast, List<BoundExpression> keys) {
        addOperator(new Join(
                broadcast.kind(),
                broadcasts.size(),
                keys,
                columnCount,
                broadcast.types().size()));
        broadcasts.add(broadcast);
    }

    /**
     * Adds a projection that keeps all columns, and returns the index that each of {@code expressions} has in it. Each must have
     * a {@link #toVectorForm}. Columns that turn out to be unused end at this projection.
     */
    List<Integer> addColumns(List<BoundExpression> expressions) {
        List<BoundExpression> columns = new ArrayList<>();
        for (int index = 0; index < columnCount; index++) {
            columns.add(new InputColumn(index, SqlType.of(PgType.UNKNOWN)));
        }
        List<Integer> indexes = new ArrayList<>();
        for (BoundExpression expression : expressions) {
            BoundExpression value = toVectorForm(expression).orElseThrow();
            if (!(value instanceof InputColumn) && !columns.contains(value)) {
                columns.add(value);
            }
            indexes.add(value instanceof InputColumn column ? column.index() : columns.indexOf(value));
        }
        addOperator(new Projection(columns));
        return indexes;
    }

    /** Groups by the columns at {@code keyIndexes}. The new columns are the keys, and then the results of {@code calls}. */
    void addAggregation(List<Integer> keyIndexes, List<AggregateCall> calls) {
        List<Integer> leadingIndexes =
                IntStream.range(0, keyIndexes.size()).boxed().toList();
        addOperator(new Aggregation(keyIndexes, calls, /* isFinal= */ false));
        addOperator(new Exchange(leadingIndexes));
        addOperator(new Aggregation(leadingIndexes, calls, /* isFinal= */ true));
        hasDroppedOrder = false;
    }

    /** Compiles the broadcasts, and returns the source of {@code results}, each of which has a {@link #toVectorForm}. */
    FragmentSource createSource(List<ColumnBindings.NamedExpression> results, Compiler compiler) {
        return new FragmentSource(
                scan,
                List.copyOf(operators),
                broadcasts.stream()
                        .map(broadcast -> broadcast.compile(compiler))
                        .toList(),
                results,
                hasDroppedOrder);
    }
}
