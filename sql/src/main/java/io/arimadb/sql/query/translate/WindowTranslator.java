package io.arimadb.sql.query.translate;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.arimadb.expression.type.PgInterval;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import io.arimadb.sql.query.syntax.Node;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Translates the OVER clause. */
final class WindowTranslator {
    private WindowTranslator() {}

    static String translateWindow(Node window, Scope scope) {
        if (window.isTrue("has_ignore_nulls") || window.hasValue("arg_orders")) {
            throw Errors.createUnsupportedError("IGNORE NULLS or ORDER BY in the arguments of a window function");
        }
        List<Node> orders = window.getNodes("orders");
        List<Expr> partitions = ExpressionTranslator.translateAll(window.getNodes("partitions"), scope);
        List<Expr> keys =
                ExpressionTranslator.translateAll(Lists.transform(orders, order -> order.getNode("expression")), scope);
        String start = window.getText("start");
        String end = window.getText("end");
        String mode = Stream.of("RANGE", "GROUPS")
                .filter(name -> start.endsWith(name) || end.endsWith(name))
                .findFirst()
                .orElse("ROWS");
        Errors.checkSyntax(!mode.equals("GROUPS") || !keys.isEmpty(), "GROUPS mode requires an ORDER BY clause");
        boolean hasRangeOffset = mode.equals("RANGE") && (window.hasValue("start_expr") || window.hasValue("end_expr"));
        boolean isDateKey = !keys.isEmpty() && keys.getFirst().getPgType() == PgType.DATE;
        if (hasRangeOffset) {
            Errors.checkSyntax(keys.size() == 1, "RANGE with an offset requires exactly one ORDER BY column");
            keys = List.of(findExactKey(window, keys.getFirst(), scope).orElse(widenRangeKey(keys.getFirst())));
        }
        String ordering = (partitions.isEmpty() ? "" : "PARTITION BY " + Expr.joinSql(partitions, ", "))
                + (keys.isEmpty()
                        ? ""
                        : Streams.zip(keys.stream().map(Expr::sql), orders.stream(), WindowTranslator::formatSortKey)
                                .collect(joining(", ", " ORDER BY ", "")));
        List<String> bounds = new ArrayList<>();
        for (String side : List.of("start", "end")) {
            String kind = window.getText(side);
            String direction = kind.contains("PRECEDING") ? " PRECEDING" : " FOLLOWING";
            if (kind.startsWith("EXPR")) {
                Errors.checkSyntax(
                        !ExpressionTranslator.containsOutsideSubqueries(
                                window.getNode(side + "_expr"),
                                node -> scope.names().hasColumn(String.join(".", node.getTexts("column_names")))),
                        "a frame offset must not contain columns of its query");
                Expr offset = ExpressionTranslator.translateExpression(window.getNode(side + "_expr"), scope);
                boolean isSubtracted = kind.contains("PRECEDING")
                        != (hasRangeOffset && orders.getFirst().hasType("DESCENDING"));
                UnaryOperator<String> makeMonotonic = hasRangeOffset
                                && !isDateKey
                                && canMoveBackwards(keys.getFirst(), window.getNode(side + "_expr"))
                        ? bound -> Optional.ofNullable(scope.frameBounds())
                                .orElseThrow(() -> Errors.createUnsupportedError("a window function outside a SELECT"))
                                .addExtreme(
                                        "%s(%s) OVER (%s)"
                                                .formatted(
                                                        orders.getFirst().hasType("DESCENDING") ? "min" : "max",
                                                        bound,
                                                        ordering),
                                        window)
                        : bound -> bound;
                bounds.add(checkOffsetNotNull(
                                offset,
                                hasRangeOffset
                                        ? translateRangeOffset(
                                                keys.getFirst(),
                                                offset,
                                                isSubtracted,
                                                side.equals("start")
                                                        != orders.getFirst().hasType("DESCENDING"),
                                                makeMonotonic)
                                        : ExpressionTranslator.castToRowCount(offset, mode))
                        + direction);
            } else {
                bounds.add(kind.startsWith("UNBOUNDED") ? "UNBOUNDED" + direction : "CURRENT ROW");
            }
        }
        String exclusion = window.getText("exclude_clause").replace('_', ' ');
        return " OVER (%s %s BETWEEN %s AND %s%s)"
                .formatted(
                        ordering,
                        mode,
                        bounds.getFirst(),
                        bounds.getLast(),
                        exclusion.equals("NO OTHER") ? "" : " EXCLUDE " + exclusion);
    }

    /** DuckDB reads a NULL offset of a RANGE or GROUPS frame as the current row. */
    private static String checkOffsetNotNull(Expr offset, String offsetSql) {
        return offset.literal() != null
                ? offsetSql
                : "CASE WHEN java_check_frame_offset(%s IS NULL) THEN %s END".formatted(offset.sql(), offsetSql);
    }

    /** Appends the direction and the position of NULLs that {@code order} gives. */
    static String formatSortKey(String keySql, Node order) {
        String nullOrder = order.getText("null_order");
        return keySql
                + (order.hasType("DESCENDING") ? " DESC" : "")
                + (nullOrder.startsWith("NULLS") ? " " + nullOrder.replace('_', ' ') : "");
    }

    /** Returns a numeric key in a decimal type that holds the frame's offsets too, if the key and those are exact. */
    private static Optional<Expr> findExactKey(Node window, Expr key, Scope scope) {
        if (!key.type().isDecimal()) {
            return Optional.empty();
        }
        List<Expr> values = Stream.concat(
                        Stream.of(key),
                        Stream.of("start_expr", "end_expr")
                                .flatMap(field -> window.findNode(field).stream())
                                .map(offset -> CastTranslator.castToNumeric(
                                        ExpressionTranslator.translateExpression(offset, scope))))
                .toList();
        return Coercions.findCommonType(values)
                .filter(SqlType::isDecimal)
                .map(type -> CastTranslator.castValue(key, type));
    }

    /** Returns the key in a type that can also hold the key plus or minus an offset. */
    private static Expr widenRangeKey(Expr key) {
        return CastTranslator.castValue(
                key,
                SqlType.of(
                        switch (key.getPgType()) {
                            case INT2, INT4, INT8 -> PgType.INT8;
                            case FLOAT4, FLOAT8 -> PgType.FLOAT8;
                            case NUMERIC -> PgType.NUMERIC;
                            case DATE, TIMESTAMP -> PgType.TIMESTAMP;
                            case TIMESTAMPTZ -> PgType.TIMESTAMPTZ;
                            case TIME, INTERVAL -> PgType.INTERVAL;
                            default ->
                                throw Errors.createUnsupportedError("RANGE with an offset on type " + key.type());
                        }));
    }

    /** Returns whether a later {@code key} can have an earlier bound. An offset that is not a literal may have any unit. */
    private static boolean canMoveBackwards(Expr key, Node offset) {
        if (key.getPgType() != PgType.TIMESTAMP && key.getPgType() != PgType.TIMESTAMPTZ) {
            return false;
        }
        return (offset.hasClass("CAST") ? offset.getNode("child") : offset)
                .findLiteral("STRING")
                .map(text -> (PgInterval) PgType.INTERVAL.parseText(text, ZoneOffset.UTC))
                .map(interval ->
                        interval.months() != 0 || (interval.days() != 0 && key.getPgType() == PgType.TIMESTAMPTZ))
                .orElse(true);
    }

    private static String translateRangeOffset(
            Expr key, Expr offset, boolean isSubtracted, boolean isLowerBound, UnaryOperator<String> makeMonotonic) {
        if (key.type().isDecimal()) {
            return CastTranslator.castValue(offset, key.type()).sql();
        }
        if (key.getPgType() == PgType.NUMERIC) {
            // A stored numeric is reported as double precision, so its offset may be a float.
            Expr distance = offset.type().isFloat()
                    ? CastTranslator.castToNumeric(offset)
                    : Coercions.coerceValue(offset, PgType.NUMERIC, "RANGE");
            return "java_adjust_frame_offset(%s, %s, %d, %d)"
                    .formatted(key.sql(), distance.sql(), isSubtracted ? -1 : 1, isLowerBound ? -1 : 1);
        }
        Expr converted =
                Coercions.coerceValue(offset, key.type().isNumber() ? key.getPgType() : PgType.INTERVAL, "RANGE");
        if (key.type().isNumber() || key.getPgType() == PgType.INTERVAL) {
            return converted.sql();
        }
        // A day or month has a different length from each row, so DuckDB receives the elapsed time for each.
        Expr bound = Call.callFunction(isSubtracted ? "-" : "+", key, converted);
        return "to_microseconds(%d * (epoch_us(%s) - epoch_us(%s)))"
                .formatted(isSubtracted ? -1 : 1, makeMonotonic.apply(bound.sql()), key.sql());
    }
}
