package io.arimadb.sql.query.plan;

import io.arimadb.common.ArimadbException;
import io.arimadb.sql.query.RowCursor;
import io.arimadb.sql.query.syntax.Node;
import io.arimadb.sql.query.syntax.SqlParser;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides after which failures of its fragments a query runs on the coordinator instead.
 *
 * @param isRepeatable whether the query has no side effect
 * @param mayRaiseGuardedError whether the workers can evaluate an expression on a row that the query excludes from it
 */
record FragmentFallback(boolean isRepeatable, boolean mayRaiseGuardedError) {
    /** Without a join, HAVING or a subquery, the workers keep the order of the clauses. */
    static FragmentFallback forQuery(Node query) {
        return new FragmentFallback(
                !query.containsMatch(SignalCalls::isSignal),
                query.containsMatch(node -> node.hasType("JOIN")
                                || node.hasType(SqlParser.ARRAY_COMPARISON)
                                || node.hasValue("having"))
                        || query.findAll(Node::isQuery).size() > 1);
    }

    /** Returns whether the plan without fragments may succeed where a fragment has raised {@code error}. */
    boolean acceptsError(ArimadbException error) {
        String sqlState = error.getCode().getSqlState();
        return isRepeatable
                && (sqlState.matches("53[12]00|54000") || (mayRaiseGuardedError && sqlState.matches("2[12]...")));
    }

    /** Returns the rows of {@code fragmentQuery}, or those of {@code plainQuery} if one of its {@code sources} cannot run, or fails before the first row. */
    RowCursor executeQuery(
            Execution execution,
            List<FragmentSource> sources,
            Supplier<RowCursor> fragmentQuery,
            Supplier<RowCursor> plainQuery) {
        try {
            if (sources.stream()
                            .noneMatch(source -> execution.findFailure(source).isPresent())
                    && sources.stream()
                            .filter(FragmentSource::dependsOnSizes)
                            .allMatch(source -> execution.startPipeline(source).isPresent())) {
                return new FallbackCursor(fragmentQuery.get(), error -> {
                    checkFailure(error, execution, sources);
                    sources.forEach(execution::closePipeline);
                    return plainQuery.get();
                });
            }
        } catch (ArimadbException e) {
            checkFailure(e, execution, sources);
        }
        sources.forEach(execution::closePipeline);
        return plainQuery.get();
    }

    /** Throws {@code error} unless it is an accepted failure of one of {@code sources}. */
    private void checkFailure(ArimadbException error, Execution execution, List<FragmentSource> sources) {
        if (!acceptsError(error)
                || sources.stream()
                        .noneMatch(source -> execution
                                .findFailure(source)
                                .filter(this::acceptsError)
                                .isPresent())) {
            throw error;
        }
    }

    private static final class FallbackCursor implements RowCursor {
        private RowCursor rows;

        /** Is null after the first call of {@link #next}. */
        private @Nullable Function<ArimadbException, RowCursor> fallback;

        FallbackCursor(RowCursor rows, Function<ArimadbException, RowCursor> fallback) {
            this.rows = rows;
            this.fallback = fallback;
        }

        @Override
        public boolean next() {
            Function<ArimadbException, RowCursor> firstFallback = fallback;
            if (firstFallback == null) {
                return rows.next();
            }
            fallback = null;
            try {
                return rows.next();
            } catch (ArimadbException e) {
                rows.close();
                rows = firstFallback.apply(e);
                return rows.next();
            }
        }

        @Override
        public @Nullable Object getValue(int columnIndex) {
            return rows.getValue(columnIndex);
        }

        @Override
        public void close() {
            rows.close();
        }
    }
}
