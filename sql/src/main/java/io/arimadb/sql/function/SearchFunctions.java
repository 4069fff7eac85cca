package io.arimadb.sql.function;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.fit.FitRow;
import io.arimadb.coordinator.fit.FitStatus;
import io.arimadb.coordinator.fit.SearchRequest;
import io.arimadb.expression.type.PgType;
import io.arimadb.model.regression.RegressionSpec;
import io.arimadb.sql.query.relation.FunctionAccess;
import io.arimadb.sql.query.relation.Parameter;
import io.arimadb.sql.query.relation.SqlFunction;
import io.arimadb.sql.query.relation.StatementScope;
import io.arimadb.sql.view.FitColumns;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;

/** The functions that start, await, cancel and delete an order search. Each returns its rows of {@code arima_fits}. */
final class SearchFunctions {
    static final SqlFunction<FitRow> FIT = createSubmittingFunction("arima_fit", SearchFunctions::waitAndReport);
    static final SqlFunction<FitRow> SUBMIT = createSubmittingFunction(
            "arima_submit", (scope, searchId) -> scope.getFits().getSearchFits(searchId));
    static final SqlFunction<FitRow> WAIT =
            createSearchFunction("arima_wait", FunctionAccess.READS_CATALOG, SearchFunctions::waitAndReport);

    static final SqlFunction<FitRow> CANCEL =
            createSearchFunction("arima_cancel", FunctionAccess.CHANGES_STATE, (scope, searchId) -> {
                scope.getFits().cancelSearch(scope.getContext().getUserIdentity(), searchId);
                scope.getContext().recordCommittedChange("search_id %d was canceled".formatted(searchId));
                return scope.getFits().getSearchFits(searchId);
            });

    static final SqlFunction<FitRow> DELETE =
            createSearchFunction("arima_delete", FunctionAccess.CHANGES_STATE, (scope, searchId) -> {
                List<FitRow> fits = scope.getFits().getSearchFits(searchId);
                scope.getFits().deleteSearch(scope.getContext().getUserIdentity(), searchId);
                scope.getContext().recordCommittedChange("search_id %d was deleted".formatted(searchId));
                return fits;
            });

    private SearchFunctions() {}

    private static SqlFunction<FitRow> createSubmittingFunction(
            String name, BiFunction<StatementScope, Long, List<FitRow>> continuation) {
        return new SqlFunction<>(
                name,
                FunctionAccess.CHANGES_STATE.withSourceTable(SearchArguments::getSourceTableName),
                SearchArguments.SEARCH_PARAMETERS,
                FitColumns.ROW_TYPE,
                call -> {
                    SearchRequest request =
                            SearchArguments.createSequenceRequest(call, call.getArgument("orders", String.class));
                    Optional.ofNullable(request.regression())
                            .map(RegressionSpec::tableName)
                            .ifPresent(tableName -> FunctionAccess.checkCommitted(name, call, tableName));
                    return continuation.apply(call.scope(), submitSearch(call.scope(), request));
                });
    }

    private static SqlFunction<FitRow> createSearchFunction(
            String name, FunctionAccess access, BiFunction<StatementScope, Long, List<FitRow>> body) {
        return new SqlFunction<>(
                name,
                access,
                List.of(Parameter.createRequired("search_id", PgType.INT8)),
                FitColumns.ROW_TYPE,
                call -> body.apply(call.scope(), call.getArgument("search_id", Long.class)));
    }

    static long submitSearch(StatementScope scope, SearchRequest request) {
        long searchId = scope.getFits().submitSearch(request);
        scope.getContext().recordCommittedChange("search_id %d was submitted".formatted(searchId));
        return searchId;
    }

    static List<FitRow> waitForSearch(StatementScope scope, long searchId) {
        ProgressNotices notices = new ProgressNotices(scope.getContext());
        try {
            return scope.getFits()
                    .waitForSearch(searchId, fits -> notices.reportProgress(describeProgress(searchId, fits)));
        } catch (ArimadbException e) {
            if (e.getCode() == ErrorCode.QUERY_CANCELED || e.isRetryable()) {
                scope.getContext()
                        .sendNotice("search %1$d continues; see arima_wait(%1$d) and arima_cancel(%1$d)"
                                .formatted(searchId));
            }
            throw e;
        }
    }

    /** Warns of what a query such as {@code WHERE rank = 1} would hide. */
    private static List<FitRow> waitAndReport(StatementScope scope, long searchId) {
        List<FitRow> fits = waitForSearch(scope, searchId);
        SearchMessages.describeSearch(fits.stream()
                        .map(fit -> new SearchMessages.Fit(fit.formatOrder(), fit.error(), fit.getWarning()))
                        .toList())
                .forEach(scope.getContext()::sendWarning);
        return fits;
    }

    private static String describeProgress(long searchId, List<FitRow> fits) {
        long finishedCount =
                fits.stream().filter(fit -> fit.status() != FitStatus.RUNNING).count();
        String phase = fits.stream()
                .filter(fit -> fit.phase() != null)
                .findFirst()
                .map(fit -> "; " + fit.formatOrder() + ": " + fit.phase())
                .orElse("");
        return "search %d: %d of %d fits finished%s".formatted(searchId, finishedCount, fits.size(), phase);
    }
}
