package io.arimadb.sql.query.plan;

import com.google.common.collect.ImmutableList;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import io.arimadb.sql.query.RowCursor;
import io.arimadb.sql.query.syntax.Node;
import io.arimadb.sql.query.translate.FromTranslator;
import io.arimadb.sql.query.translate.GuardRewriter;
import io.arimadb.sql.query.translate.QueryTranslator;
import java.util.Optional;

/**
 * The translations of one query, which have the same result columns.
 *
 * @param guardedSql empty if the query needs no guards, or if they exceed a limit or are not supported in it
 */
record QueryVariants(String sql, Optional<String> guardedSql) {
    private static final ImmutableList<PgType> TIME_TYPES =
            ImmutableList.of(PgType.INT8, PgType.DATE, PgType.TIMESTAMP, PgType.TIMESTAMPTZ);

    /** Returns the translation that determines the result's types, which therefore cannot depend on a time type. */
    static QueryTranslator.Translation translateWithTextTimes(Node query, Compiler compiler) {
        try {
            return QueryTranslator.translateStatement(query, compiler);
        } catch (ArimadbException e) {
            boolean needsTimeType = e.getCode().getSqlState().startsWith("42")
                    && compiler.getSources().values().stream()
                            .anyMatch(source -> source.getTypes().contains(SqlType.TIME_TEXT))
                    && TIME_TYPES.stream()
                            .anyMatch(type -> Compiler.tryCompile(() ->
                                            QueryTranslator.translateStatement(copyWithTimeType(query, type), compiler))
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

    static QueryVariants translateVariants(Node query, QueryTranslator.Translation translation, Compiler compiler) {
        Optional<String> deferringSql = GuardRewriter.canDeferErrors(query)
                ? translateGuarded(query, translation, compiler, /* defersErrors= */ true)
                : Optional.empty();
        return new QueryVariants(
                translation.sql(),
                deferringSql.or(() -> translateGuarded(query, translation, compiler, /* defersErrors= */ false)));
    }

    private static Optional<String> translateGuarded(
            Node query, QueryTranslator.Translation translation, Compiler compiler, boolean defersErrors) {
        return Compiler.tryCompile(() -> GuardRewriter.rewriteStatement(
                                query, subquery -> isUncorrelated(subquery, compiler), defersErrors)
                        .map(guarded -> QueryTranslator.translateStatement(guarded, compiler)))
                .flatMap(guarded -> guarded)
                .filter(guarded -> guarded.columns().equals(translation.columns()))
                .map(QueryTranslator.Translation::sql);
    }

    RowCursor executeQuery(Execution execution) {
        return execution.executeSql(sql, guardedSql);
    }

    private static Node copyWithTimeType(Node query, PgType type) {
        Node copy = query.copyTree();
        copy.findAll(node -> node.hasValue("source_name"))
                .forEach(table -> table.setField(FromTranslator.CAST_TYPE, type.name()));
        return copy;
    }

    /** Returns false for a subquery that reads a common table or a catalog view, whose names only its statement resolves. */
    private static boolean isUncorrelated(Node subquery, Compiler compiler) {
        return !subquery.containsMatch(node -> node.hasType("BASE_TABLE"))
                && Compiler.tryCompile(() -> QueryTranslator.translateStatement(subquery, compiler))
                        .isPresent();
    }
}
