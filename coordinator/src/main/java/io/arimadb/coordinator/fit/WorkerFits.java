package io.arimadb.coordinator.fit;

import com.google.common.collect.Lists;
import io.arimadb.common.ArimadbException;
import io.arimadb.coordinator.catalog.Search;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.chunk.SeriesContext;
import io.arimadb.coordinator.layout.SeriesDescriptor;
import io.arimadb.coordinator.option.SearchOptions;
import io.arimadb.coordinator.series.ShortSearchRunner;
import io.arimadb.model.Order;
import io.arimadb.model.regression.RegressionSpec;
import io.arimadb.model.search.SearchSpec;
import io.arimadb.model.selection.OrderSelector;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.ProgressResponse;
import io.arimadb.rpc.search.FitRecorder;
import io.arimadb.rpc.search.StoredFits;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** The unfinished fits of a search on a short series, which one worker runs as one task. */
final class WorkerFits extends FitExecution {
    /** One task holds several copies of the regressors. */
    private static final long MAX_REGRESSOR_VALUE_COUNT = 1 << 19;
    /** Larger orders take enough memory to get a process killed, and only a driver stops a search that does so repeatedly. */
    private static final int MAX_COEFFICIENT_COUNT = 32;

    private final Search search;
    private final SearchRequest request;
    private final ResolvedOptions options;

    WorkerFits(Search search, SearchRequest request) {
        this.search = search;
        this.request = request;
        options = new ResolvedOptions(search);
    }

    /** Returns whether a search with {@code request} on {@code table} is one task. */
    static boolean isOneTask(SearchRequest request, TableSnapshot table, ShortSearchRunner runner) {
        // A regressor table needs the memory that an open series reserves.
        return runner.isShort(table)
                && request.listOrders().stream().allMatch(order -> order.getCoefficientCount() <= MAX_COEFFICIENT_COUNT)
                && (!(request.regression() instanceof RegressionSpec spec)
                        || (spec.tableName() == null
                                && table.sumStoredRows() * spec.columnNames().size() <= MAX_REGRESSOR_VALUE_COUNT));
    }

    /** Returns an outcome for every unfinished fit, which in an automatic search are those that the worker chooses. */
    List<FitOutcome> runFits(TableSnapshot table, ShortSearchRunner runner, Duration waitTimeout) {
        try {
            return runner
                    .runSearch(
                            new SeriesContext(
                                    table,
                                    request.owner(),
                                    request.options().getValue(SearchOptions.PRIORITY),
                                    waitTimeout,
                                    this::setSeriesPhase),
                            createSpec(),
                            table.schema().getColumnIndex(request.valueColumn()),
                            Lists.transform(search.getRunningFitIds(), fitId -> (int) (fitId - search.firstFitId())))
                    .stream()
                    .map(outcome -> checkOutcome(outcome.toBuilder()
                            .setFitId(search.firstFitId() + outcome.getFitId())
                            .build()))
                    .toList();
        } catch (RuntimeException | Error e) {
            return search.getRunningFitIds().stream()
                    .map(fitId -> createFailure(fitId, e))
                    .toList();
        }
    }

    @Override
    void addProgress(ProgressResponse.Builder response, boolean includePasses) {
        ProgressResponse.Fit progress = ProgressResponse.Fit.newBuilder()
                .setPhase(getSeriesPhase().getDescription())
                .build();
        search.getRunningFitIds().forEach(fitId -> response.putFits(fitId, progress));
    }

    private SearchSpec createSpec() {
        SeriesDescriptor series = request.series();
        List<Order> orders = request.listOrders();
        return new SearchSpec(
                orders,
                IntStream.range(0, orders.size())
                        .mapToObj(index -> options.resolveSeries(series, search.firstFitId() + index, orders.get(index))
                                .toRowOptions())
                        .toList(),
                request.fitOptions(),
                request.regression(),
                request.hasAutomaticOrders());
    }

    private FitOutcome checkOutcome(FitOutcome outcome) {
        try {
            if (outcome.getErrorCode().isEmpty() && !search.outcomesByFitId().isEmpty()) {
                options.checkSameRows(StoredFits.parseOutcome(outcome));
            }
            return outcome;
        } catch (ArimadbException e) {
            return createFailure(outcome.getFitId(), e);
        }
    }

    private FitOutcome createFailure(long fitId, Throwable cause) {
        return new FitRecorder(fitId, search.findOrder(fitId).orElse(OrderSelector.PLAIN_ORDER)).createFailure(cause);
    }
}
