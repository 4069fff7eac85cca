package io.arimadb.sql.query.plan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.sql.query.ResultColumn;
import io.arimadb.sql.query.RowCursor;
import io.arimadb.sql.query.syntax.Node;
import io.arimadb.sql.query.translate.ComparedConstants;
import io.arimadb.sql.query.translate.FromTranslator;
import io.arimadb.sql.query.translate.GuardRewriter;
import io.arimadb.sql.query.translate.QueryTranslator;
import io.arimadb.sql.type.PgType;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The translations of one query, which all have the same result columns. A function's time column is text if its type was
 * unknown when the statement was prepared. It must still compare and sort as a time, so there is a translation for each type.
 */
record QueryVariants(Map<PgType, Variant> variantsByTimeType) {
    private static final ImmutableList<PgType> TIME_TYPES =
            ImmutableList.of(PgType.INT8, PgType.DATE, PgType.TIMESTAMP, PgType.TIMESTAMPTZ);

    /** @param guardedSql empty if the query needs no guards, or if they exceed a limit or are not supported in it */
    record Variant(String sql, Optional<String> guardedSql) {}

    /** Returns the translation that determines the result's types, which therefore cannot depend on a time type. */
    static QueryTranslator.Translation translateWithTextTimes(Node query, Compiler compiler) {
        try {
            return QueryTranslator.translateStatement(query, compiler);
        } catch (ArimadbException e) {
            Map<String, Source> sources = compiler.getSources();
            boolean needsTimeType = e.getCode().getSqlState().startsWith("42")
                    && hasTextTimes(query, sources)
                    && TIME_TYPES.stream()
                            .anyMatch(type -> Compiler.tryCompile(() -> QueryTranslator.translateStatement(
                                            copyWithTimeType(query, type, sources), compiler))
                                    .isPresent());
            throw needsTimeType
                    ? new ArimadbException(
                            ErrorCode.FEATURE_NOT_SUPPORTED,
                            e.getMessage()
                                    + "; a function's time column is text if its first argument is a parameter or depends on another call, so cast the column, as in time::timestamp",
                            e)
                    : e;
        }
    }

    /** A query that uses a time column as text, as in {@code left(time, 4)}, has only {@code translation}. */
    static QueryVariants translateVariants(Node query, QueryTranslator.Translation translation, Compiler compiler) {
        List<ResultColumn> columns = translation.columns();
        Map<PgType, Variant> variants = new EnumMap<>(PgType.class);
        variants.put(PgType.TEXT, new Variant(translation.sql(), translateWithGuards(query, columns, compiler)));
        Map<String, Source> sources = compiler.getSources();
        if (hasTextTimes(query, sources)) {
            for (PgType type : TIME_TYPES) {
                Node typed = copyWithTimeType(query, type, sources);
                translateWithColumns(typed, columns, compiler)
                        .ifPresent(sql ->
                                variants.put(type, new Variant(sql, translateWithGuards(typed, columns, compiler))));
            }
        }
        return new QueryVariants(variants);
    }

    RowCursor executeQuery(Execution execution) {
        Variant variant = variantsByTimeType.getOrDefault(
                execution.getTimeType(), requireNonNull(variantsByTimeType.get(PgType.TEXT)));
        return execution.executeSql(variant.sql(), variant.guardedSql());
    }

    private static boolean hasTextTimes(Node query, Map<String, Source> sources) {
        return query.containsMatch(
                node -> !getTextTimeColumnNames(node, sources).isEmpty());
    }

    private static Node copyWithTimeType(Node query, PgType type, Map<String, Source> sources) {
        Node copy = query.copyTree();
        copy.visitPostOrder(node -> {
            List<String> names = getTextTimeColumnNames(node, sources);
            if (!names.isEmpty()) {
                node.setField(FromTranslator.CAST_COLUMNS, names).setField(FromTranslator.CAST_TYPE, type.name());
            }
            ComparedConstants.markOperands(node);
        });
        return copy;
    }

    private static List<String> getTextTimeColumnNames(Node table, Map<String, Source> sources) {
        return sources.get(table.getText("source_name")) instanceof FunctionSource<?> call
                ? call.getTextTimeColumnNames()
                : List.of();
    }

    private static Optional<String> translateWithGuards(Node query, List<ResultColumn> columns, Compiler compiler) {
        return Compiler.tryCompile(
                        () -> GuardRewriter.rewriteStatement(query, subquery -> isUncorrelated(subquery, compiler)))
                .flatMap(guarded -> guarded)
                .flatMap(guarded -> translateWithColumns(guarded, columns, compiler));
    }

    private static Optional<String> translateWithColumns(Node query, List<ResultColumn> columns, Compiler compiler) {
        return Compiler.tryCompile(() -> QueryTranslator.translateWithTextColumns(query, compiler, columns))
                .filter(translation -> translation.columns().equals(columns))
                .map(QueryTranslator.Translation::sql);
    }

    /** Returns false for a subquery that reads a common table or a catalog view, whose names only its statement resolves. */
    private static boolean isUncorrelated(Node subquery, Compiler compiler) {
        return !subquery.containsMatch(node -> node.hasType("BASE_TABLE"))
                && Compiler.tryCompile(() -> QueryTranslator.translateStatement(subquery, compiler))
                        .isPresent();
    }
}
