package io.arimadb.sql.query.plan;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.arimadb.coordinator.table.ScanRequest;
import io.arimadb.expression.bound.BoundExpression;
import io.arimadb.expression.bound.BoundExpression.And;
import io.arimadb.expression.bound.BoundExpression.Cast;
import io.arimadb.expression.bound.BoundExpression.Comparison;
import io.arimadb.expression.bound.BoundExpression.In;
import io.arimadb.expression.bound.BoundExpression.InputColumn;
import io.arimadb.expression.bound.BoundExpression.IsNull;
import io.arimadb.expression.bound.BoundExpression.Not;
import io.arimadb.expression.bound.BoundExpression.Or;
import io.arimadb.expression.bound.Expressions;
import io.arimadb.expression.plan.Operator;
import io.arimadb.expression.plan.Operator.Aggregation;
import io.arimadb.expression.plan.Operator.Exchange;
import io.arimadb.expression.plan.Operator.Filter;
import io.arimadb.expression.plan.Operator.FirstRows;
import io.arimadb.expression.plan.Operator.Join;
import io.arimadb.expression.plan.Operator.Projection;
import io.arimadb.expression.plan.Operator.TopRows;
import io.arimadb.expression.plan.Operator.Window;
import io.arimadb.expression.plan.WindowCall;
import io.arimadb.expression.token.SqlQuoting;
import io.arimadb.expression.type.SqlType;
import io.arimadb.storage.Column;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Describes where the work of a query runs, for EXPLAIN. Data flows from each line to the next. */
final class PlanPrinter {
    private static final String INDENT = "  ";

    private final List<String> lines = new ArrayList<>();
    private final Map<String, Source> sources;

    PlanPrinter(Map<String, Source> sources) {
        this.sources = sources;
    }

    /**
     * @param tableName that to which the statement appends the rows, or null if it returns them
     * @param writesOnWorkers whether the workers compute those rows and write their blocks
     */
    List<String> describeStatement(CompiledSelect select, @Nullable String tableName, boolean writesOnWorkers) {
        if (writesOnWorkers) {
            describeFragments(select.wholeQuery().orElseThrow(), "");
            lines.add(INDENT + "Write blocks of " + tableName);
            lines.add("Coordinator: commit");
        } else {
            describeSelect(select, "");
            if (tableName != null) {
                lines.add("Coordinator: write blocks of " + tableName + ", commit");
            }
        }
        return lines;
    }

    private void describeSelect(CompiledSelect select, String indent) {
        select.outline().sourceNames().forEach(name -> describeSource(requireNonNull(sources.get(name)), indent));
        lines.add(indent + "Coordinator: "
                + Stream.concat(select.outline().steps().stream(), Stream.of("select list"))
                        .collect(joining(", ")));
    }

    private void describeSource(Source source, String indent) {
        switch (source) {
            case FragmentSource fragments -> describeFragments(fragments, indent);
            case TableSource scan -> lines.add(indent + "Workers: " + describeScan(scan));
            case AggregateSource aggregate -> {
                lines.add(indent + "Workers: " + describeScan(aggregate.input()));
                lines.add(indent + INDENT + "Aggregate");
            }
            case FunctionSource<?> call ->
                lines.add(indent + "Coordinator: call " + call.function().name());
            default -> lines.add(indent + "Coordinator: read a view");
        }
    }

    private static String describeScan(TableSource scan) {
        return "scan " + scan.tableName()
                + (scan.seriesCondition().terms().isEmpty() ? "" : ", of some series")
                + (scan.condition().terms().isEmpty() ? "" : ", in a time range")
                + scan.valueConditions().stream()
                        .map(term -> ", where " + term.condition().getColumn().name() + " matches")
                        .distinct()
                        .collect(joining())
                + (scan.order() == ScanRequest.RowOrder.UNORDERED ? "" : ", in time order")
                + (scan.limitTerms().isEmpty() ? "" : ", up to a limit");
    }

    private void describeFragments(FragmentSource source, String indent) {
        lines.add(indent + "Workers: " + describeScan(source.scan()));
        List<String> names = Lists.transform(source.scan().schema().columns(), Column::name);
        for (Operator operator : source.createFullPipeline().operators()) {
            names = describeOperator(operator, names, source, indent);
        }
    }

    /** Returns the names of the columns after {@code operator}. */
    private List<String> describeOperator(Operator operator, List<String> names, FragmentSource source, String indent) {
        Function<List<Integer>, String> keyFormatter =
                indexes -> indexes.stream().map(names::get).collect(joining(", "));
        Consumer<String> printer = text -> lines.add(indent + INDENT + text);
        List<String> outputNames = new ArrayList<>(names);
        switch (operator) {
            case Filter filter -> printer.accept("Filter " + formatExpression(filter.condition(), names));
            case Projection projection -> {
                outputNames = projection.expressions().stream()
                        .map(value -> formatExpression(value, names))
                        .toList();
                String computed = projection.expressions().stream()
                        .filter(value -> !Expressions.getOperands(value).isEmpty())
                        .map(value -> formatExpression(value, names))
                        .collect(joining(", "));
                if (!computed.isEmpty()) {
                    printer.accept("Compute " + computed);
                }
            }
            case Join join -> {
                Broadcast.Compiled compiled = source.broadcasts().get(join.broadcastIndex());
                String keys = join.keys().stream()
                        .map(key -> formatExpression(key, names))
                        .collect(joining(", "));
                outputNames.addAll(
                        switch (join.kind()) {
                            case INNER, OUTER -> compiled.broadcast().names();
                            case SCALAR -> List.of("subquery");
                            case MEMBERSHIP -> List.of("(" + keys + " IN subquery)");
                        });
                printer.accept(
                        switch (join.kind()) {
                            case INNER -> "Join on " + keys + ", with the broadcast of:";
                            case OUTER -> "Outer join on " + keys + ", with the broadcast of:";
                            case SCALAR, MEMBERSHIP -> "Receive the subquery:";
                        });
                describeSelect(compiled.select(), indent + INDENT + INDENT);
            }
            case Aggregation aggregation when aggregation.isFinal() -> printer.accept("Merge groups");
            case Aggregation aggregation -> {
                List<String> calls = Lists.transform(
                        aggregation.calls(), call -> formatCall(call.kind(), names.get(call.columnIndex())));
                outputNames = ImmutableList.copyOf(
                        Iterables.concat(Lists.transform(aggregation.keyIndexes(), names::get), calls));
                printer.accept(("Aggregate " + String.join(", ", calls)).strip()
                        + (aggregation.keyIndexes().isEmpty()
                                ? ""
                                : " by " + keyFormatter.apply(aggregation.keyIndexes())));
            }
            case FirstRows firstRows ->
                printer.accept("Keep the first row for each " + keyFormatter.apply(firstRows.keyIndexes()));
            case TopRows topRows -> printer.accept("Keep the first %d rows of each task".formatted(topRows.rowCount()));
            case Window window -> {
                window.calls().stream()
                        .map(call ->
                                formatWindowCall(call, names.get(call.argument().columnIndex())))
                        .forEach(outputNames::add);
                printer.accept("Window functions for each " + keyFormatter.apply(window.keyIndexes()));
            }
            case Exchange exchange ->
                lines.add(indent + "Workers: "
                        + (exchange.keyIndexes().isEmpty()
                                ? "gather"
                                : "exchange by " + keyFormatter.apply(exchange.keyIndexes())));
        }
        return outputNames;
    }

    private static String formatWindowCall(WindowCall call, String argument) {
        if (call.kind() == WindowCall.Kind.FIRST_VALUE && call.startOffset() == call.endOffset()) {
            return "%s(%s, %d)"
                    .formatted(call.startOffset() < 0 ? "lag" : "lead", argument, Math.abs(call.startOffset()));
        }
        return call.kind() == WindowCall.Kind.AGGREGATE
                ? formatCall(call.argument().kind(), argument)
                : formatCall(call.kind(), call.kind().readsOneValue() ? argument : "");
    }

    private static String formatCall(Enum<?> function, String argument) {
        return Ascii.toLowerCase(function.name()) + "(" + argument + ")";
    }

    private static String formatExpression(BoundExpression expression, List<String> names) {
        List<String> operands = Expressions.getOperands(expression).stream()
                .map(operand -> formatExpression(operand, names))
                .toList();
        return switch (expression) {
            case InputColumn column -> names.get(column.index());
            case BoundExpression.Constant(Object value, SqlType type) ->
                value == null
                        ? "NULL"
                        : type.isString() ? SqlQuoting.quoteString((String) value) : String.valueOf(value);
            case BoundExpression.Parameter parameter -> "$" + parameter.name().replaceFirst("^p(?=\\d)", "");
            case Cast cast -> operands.getFirst() + (cast.isForComparison() ? "" : "::" + cast.type());
            case BoundExpression.FunctionCall call
            when call.name().matches("\\W+") && operands.size() == 2 ->
                joinOperands(operands, " " + call.name().replace("//", "/") + " ");
            case BoundExpression.FunctionCall call -> call.name() + joinOperands(operands, ", ");
            case Comparison comparison ->
                joinOperands(operands, " " + comparison.operator().getSymbol() + " ");
            case And _ -> joinOperands(operands, " AND ");
            case Or _ -> joinOperands(operands, " OR ");
            case Not _ -> "(NOT " + operands.getFirst() + ")";
            case IsNull test -> "(" + operands.getFirst() + (test.isNegated() ? " IS NOT NULL)" : " IS NULL)");
            case In _ ->
                "(" + operands.getFirst() + " IN " + joinOperands(operands.subList(1, operands.size()), ", ") + ")";
            default -> "CASE" + joinOperands(operands, ", ");
        };
    }

    private static String joinOperands(List<String> operands, String separator) {
        return "(" + String.join(separator, operands) + ")";
    }
}
