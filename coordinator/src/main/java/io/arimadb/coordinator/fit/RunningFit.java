package io.arimadb.coordinator.fit;

import io.arimadb.coordinator.catalog.Search;
import io.arimadb.coordinator.layout.SeriesDescriptor;
import io.arimadb.coordinator.layout.TableSeries;
import io.arimadb.coordinator.pass.PassReport;
import io.arimadb.model.Order;
import io.arimadb.model.search.OrderFitter;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.StoredFit;
import io.arimadb.rpc.search.FitRecorder;
import io.arimadb.rpc.search.StoredFits;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** One fit on a driver: runs the estimator, and records its progress for other threads to read. */
final class RunningFit {
    private final long fitId;
    private final Order order;
    private final ResolvedOptions options;
    private final FitRecorder recorder;

    private RunningFit(long fitId, Order order, ResolvedOptions options) {
        this.fitId = fitId;
        this.order = order;
        this.options = options;
        recorder = new FitRecorder(fitId, order);
    }

    /** Returns the fits with {@code fitIds} by the series that they read. */
    static Map<SeriesDescriptor, List<RunningFit>> groupBySeries(Search search, List<Long> fitIds) {
        SeriesDescriptor series =
                SearchDefinitions.toRequest(search.definition()).series();
        ResolvedOptions options = new ResolvedOptions(search);
        return fitIds.stream()
                .map(fitId -> new RunningFit(fitId, Order.parse(search.getOrder(fitId)), options))
                .collect(Collectors.groupingBy(fit -> options.resolveSeries(series, fit.fitId, fit.order)));
    }

    long getFitId() {
        return fitId;
    }

    Order getOrder() {
        return order;
    }

    FitRecorder getRecorder() {
        return recorder;
    }

    /** It is called again if the fit has had to queue for memory. */
    FitOutcome fitModel(TableSeries series, OrderFitter fitter) {
        try {
            recorder.startAttempt();
            StoredFit message = StoredFits.toMessage(fitter.fitOrder(series, series, order, recorder)).toBuilder()
                    .setBytesRedistributed(series.getBytesRedistributed())
                    .build();
            options.checkSameRows(message);
            return recorder.createOutcome(message);
        } catch (RuntimeException | Error e) {
            return recorder.createFailure(e);
        }
    }

    void recordReport(PassReport report) {
        recorder.onTask(report.chunkCount(), report.rowCount(), report.retryCount(), report.duration());
    }
}
