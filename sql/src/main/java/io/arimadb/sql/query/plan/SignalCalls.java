package io.arimadb.sql.query.plan;

import com.google.common.collect.ImmutableSet;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.sql.query.SignalUse;
import io.arimadb.sql.query.syntax.Node;
import io.arimadb.sql.query.translate.BuiltInFunctions;
import java.util.List;
import java.util.stream.Stream;

/**
 * Restricts the functions that signal a session to the positions where DuckDB calls them for the same rows as PostgreSQL.
 * Elsewhere it may call them before a LIMIT or a condition, or not at all.
 */
final class SignalCalls {
    private static final ImmutableSet<String> FUNCTION_NAMES =
            ImmutableSet.of("pg_cancel_backend", "pg_terminate_backend");

    private SignalCalls() {}

    /** Throws if {@code statement} has such a call in any other position. */
    static SignalUse checkPositions(Node statement) {
        List<Node> modifiers = statement.getNodes("modifiers");
        boolean hasFrom = statement
                .findNode("from_table")
                .filter(table -> table.hasType("EMPTY"))
                .isEmpty();
        boolean isLimited = hasFrom && modifiers.stream().anyMatch(modifier -> modifier.hasType("LIMIT_MODIFIER"));
        boolean isSupported = modifiers.stream().allMatch(SignalCalls::isSupportedModifier)
                && !(isLimited && SelectBlock.isGrouped(statement));
        List<Node> calls = statement.findAll(SignalCalls::isSignal);
        if ((isSupported ? countSupportedCalls(statement.getNodes("select_list"), isLimited) : 0) < calls.size()) {
            throw new ArimadbException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "%1$s is not supported in this position, or with DISTINCT ON, LIMIT or OFFSET; write SELECT %1$s(pid) FROM (query) s, and select the sessions in that query"
                            .formatted(calls.getLast().getFunctionName()));
        }
        if (calls.isEmpty()) {
            return SignalUse.NONE;
        }
        return !SelectBlock.isGrouped(statement)
                        && countSupportedCalls(statement.getNodes("select_list"), hasFrom) == calls.size()
                ? SignalUse.FIRST_ROW
                : SignalUse.EACH_ROW;
    }

    /** Returns whether {@code modifier} is ORDER BY, a plain DISTINCT, or a LIMIT that keeps the first row. */
    private static boolean isSupportedModifier(Node modifier) {
        return switch (modifier.getText("type")) {
            case "ORDER_MODIFIER" -> true;
            case "DISTINCT_MODIFIER" -> !modifier.hasValue("distinct_on_targets");
            case "LIMIT_MODIFIER" ->
                !modifier.hasValue("offset")
                        && modifier.findNode("limit")
                                .flatMap(limit -> limit.findLiteral("INTEGER"))
                                .filter(text -> text.matches("[1-9]\\d*"))
                                .isPresent();
            default -> false;
        };
    }

    /** @param isLimited whether a LIMIT discards some values of {@code expressions} */
    private static int countSupportedCalls(List<Node> expressions, boolean isLimited) {
        int count = 0;
        for (Node expression : expressions) {
            if (isSignal(expression)) {
                count += isLimited ? 0 : 1;
            } else if (BuiltInFunctions.isAggregate(expression)) {
                // An aggregate reads all rows, whatever the limit.
                List<Node> inputs = expression.findNode("filter").map(List::of).orElse(expression.getArguments());
                count += countSupportedCalls(inputs, /* isLimited= */ false);
            } else if (expression.hasClass("CASE")) {
                Stream<Node> branches =
                        expression.getNodes("case_checks").stream().flatMap(check -> check.getChildren().stream());
                count += countSupportedCalls(
                        Stream.concat(branches, Stream.of(expression.getNode("else_expr")))
                                .toList(),
                        isLimited);
            } else if (expression.hasClass("CAST") || expression.hasType("OPERATOR_NOT")) {
                count += countSupportedCalls(expression.getChildren(), isLimited);
            }
        }
        return count;
    }

    static boolean isSignal(Node node) {
        return FUNCTION_NAMES.contains(node.getFunctionName());
    }
}
