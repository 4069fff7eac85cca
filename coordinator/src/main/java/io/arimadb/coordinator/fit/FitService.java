package io.arimadb.coordinator.fit;

import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.layout.SeriesDefects;
import io.arimadb.coordinator.table.Transaction;
import io.arimadb.model.diagnostics.CorrelogramLag;
import io.arimadb.model.diagnostics.EstimateQuery;
import io.arimadb.model.forecast.Backtest;
import io.arimadb.model.forecast.BacktestResult;
import io.arimadb.model.forecast.VarianceMode;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Order searches and their models, on any coordinator. Calls block; an interruption never cancels a fit. A
 * {@code warningListener} is told, on the calling thread, of gaps and of rows off the time grid. An analysis of a model counts against
 * the limits of the calling {@code user}, whoever owns the model.
 */
public interface FitService {
    /**
     * Returns this service with analyses that read the snapshots of {@code tableReader}, not the current ones. It receives a
     * table's name, and its caller keeps the table's blocks pinned. A search always reads the current snapshot.
     */
    default FitService withTables(Function<String, TableSnapshot> tableReader) {
        return withTables(
                tableReader, fit -> tableReader.apply(fit.request().series().tableName()));
    }

    /** Like {@link #withTables(Function)}, but an analysis of a fit reads the snapshot of {@code fittedTableReader}. */
    FitService withTables(
            Function<String, TableSnapshot> tableReader, Function<FitRow, TableSnapshot> fittedTableReader);

    /** Validates the request, pins the table's snapshot and returns the search id. */
    long submitSearch(SearchRequest request);

    /** Returns the id of the search that {@code owner} submitted with {@code requestId}. */
    Optional<Long> findSearchId(UserIdentity owner, String requestId);

    /**
     * Returns the search's fits, in id order, once all have finished.
     *
     * @param progressListener called on the waiting thread with the current rows, about twice a second
     */
    List<FitRow> waitForSearch(long searchId, Consumer<List<FitRow>> progressListener);

    /** Returns the search's fits in id order, or throws {@code UNDEFINED_OBJECT}. */
    List<FitRow> getSearchFits(long searchId);

    /** Fails the search's running fits. Only its owner or an administrator may. */
    void cancelSearch(UserIdentity user, long searchId);

    /** Deletes a finished search and its models. Only its owner or an administrator may. */
    void deleteSearch(UserIdentity user, long searchId);

    /** Lists fits lazily, in id order. */
    default Stream<FitRow> listFits(FitFilter filter) {
        return readListing(filter, /* includePasses= */ false).getFits();
    }

    /** Returns the present fits and their passes, which can be listed any number of times. */
    FitListing readListing(FitFilter filter, boolean includePasses);

    /** Returns a fit whose {@code result} is not null, or throws an error that says why it has none. */
    FitRow getCompleteFit(long fitId);

    /**
     * Forecasts from the end of the fit's snapshot, or, without refitting, from the table's newest rows.
     *
     * @param varianceMode null for the fit's default, here and in {@link #runBacktest}
     */
    Forecast forecast(
            UserIdentity user,
            long fitId,
            int stepCount,
            double level,
            boolean fromNewestRows,
            @Nullable VarianceMode varianceMode,
            Consumer<String> warningListener);

    /** Tests the model's forecasts on the table's rows after the fit's last row. */
    BacktestResult runBacktest(
            UserIdentity user,
            long fitId,
            Backtest backtest,
            @Nullable VarianceMode varianceMode,
            Consumer<String> warningListener);

    /** Applies the model to the table's rows from the start of the fit's range on. {@code query} asks for the first page. */
    Estimates estimateReadings(UserIdentity user, long fitId, EstimateQuery query);

    /** Returns ACF, PACF and Ljung-Box tests of the rows that {@code series} selects, differenced as its one order says. */
    List<CorrelogramLag> computeSeriesCorrelogram(SearchRequest series, int maxLag, Consumer<String> warningListener);

    /** Returns the first {@code maxCount} gaps and duplicate times of the rows that {@code series} selects. */
    SeriesDefects listDefects(SearchRequest series, int maxCount, Consumer<String> warningListener);

    /** Returns ACF, PACF and Ljung-Box tests of the model's residuals on the table's rows in the fitted range. */
    List<CorrelogramLag> computeResidualCorrelogram(UserIdentity user, long fitId, int maxLag);

    /**
     * Creates, in {@code transaction}, a table of the source's time column and {@code residual}, which the workers fill.
     *
     * @return the number of rows
     */
    long writeResiduals(UserIdentity user, long fitId, Transaction transaction, String tableName);

    /** Returns whether the fit's range may differ between its snapshot and the one that analyses read. */
    boolean hasChangedRows(long fitId);
}
