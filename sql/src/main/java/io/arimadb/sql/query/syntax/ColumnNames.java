package io.arimadb.sql.query.syntax;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableSet;
import java.util.Optional;

/** PostgreSQL's rules for naming a result column that has no alias. */
public final class ColumnNames {
    private static final ImmutableSet<String> OPERATOR_FUNCTIONS =
            ImmutableSet.of("regexp_matches", "like_escape", "ilike_escape", "not_like_escape", "not_ilike_escape");

    private ColumnNames() {}

    /** Gives an alias to each expression in the select list of {@code select}. */
    public static void assignAliases(Node select) {
        for (Node expression : select.getNodes("select_list")) {
            if (!expression.hasClass("STAR")) {
                expression.setField("alias", getName(expression));
            }
        }
    }

    private static String getName(Node expression) {
        return findName(expression).or(() -> findCastName(expression)).orElse("?column?");
    }

    private static Optional<String> findCastName(Node expression) {
        return expression.hasType("ARRAY_EXTRACT") || expression.hasType("ARRAY_SLICE")
                ? findCastName(expression.getNodes("children").getFirst())
                : expression.findNode("type_expr").map(ColumnNames::getTypeName);
    }

    private static String getTypeName(Node type) {
        return TypeNames.findType(type)
                .map(pgType ->
                        requireNonNullElse(pgType.getElementType(), pgType).getCatalogName())
                .orElse(TypeNames.getName(type));
    }

    private static Optional<String> findName(Node expression) {
        if (expression.hasValue("alias")) {
            return Optional.of(expression.getText("alias"));
        }
        if (expression.hasValue("function_name")) {
            String name = expression.getFunctionName();
            if (name.equals("&&") && expression.getArguments().getFirst().isCallOf("row")) {
                return Optional.of("overlaps");
            }
            boolean isOperator = expression.isTrue("is_operator") || OPERATOR_FUNCTIONS.contains(name);
            return isOperator
                    ? Optional.empty()
                    : Optional.of(
                            switch (name) {
                                case "count_star" -> "count";
                                case TokenRewriter.DATE_FUNCTION -> "date";
                                case "trim" -> "btrim";
                                case "quantile_cont" -> "percentile_cont";
                                case "quantile_disc" -> "percentile_disc";
                                default -> name;
                            });
        }
        return switch (expression.getText("type")) {
            case "COLUMN_REF" -> Optional.of(expression.getTexts("column_names").getLast());
            case "OPERATOR_CAST" -> findName(expression.getNode("child"));
            case "CASE_EXPR" -> findName(expression.getNode("else_expr")).or(() -> Optional.of("case"));
            case "OPERATOR_COALESCE" -> Optional.of("coalesce");
            case "GROUPING_FUNCTION" -> Optional.of("grouping");
            case "ARRAY_CONSTRUCTOR" -> Optional.of("array");
            case "ARRAY_EXTRACT", "ARRAY_SLICE" ->
                findName(expression.getNodes("children").getFirst());
            case "SUBQUERY" -> findSubqueryName(expression);
            default -> Optional.empty();
        };
    }

    private static Optional<String> findSubqueryName(Node subquery) {
        return switch (subquery.getText("subquery_type")) {
            case "EXISTS" -> Optional.of("exists");
            case "SCALAR" ->
                subquery.getNode("subquery").getNode("node").getNodes("select_list").stream()
                        .findFirst()
                        .map(ColumnNames::getName);
            default -> Optional.empty();
        };
    }
}
