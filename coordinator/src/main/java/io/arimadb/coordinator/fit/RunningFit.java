package io.arimadb.coordinator.fit;

import com.google.common.collect.EvictingQueue;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.Search;
import io.arimadb.coordinator.layout.SeriesDescriptor;
import io.arimadb.coordinator.layout.TableSeries;
import io.arimadb.coordinator.pass.PassReport;
import io.arimadb.model.FitListener;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FitPhase;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.model.estimator.Estimator;
import io.arimadb.model.forecast.Forecaster;
import io.arimadb.model.plan.ScheduleCache;
import io.arimadb.model.rank.CommonRows;
import io.arimadb.model.rank.RankScores;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.ProgressResponse;
import io.arimadb.rpc.proto.StoredFit;
import io.arimadb.rpc.proto.StoredPass;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One fit on the leader: runs the estimator, and records its progress for other threads to read. */
final class RunningFit implements FitListener {
    /** Only the latest passes are kept, which bounds the size of a stored fit. */
    private static final int MAX_STORED_PASS_COUNT = 256;

    private static final Logger LOGGER = LoggerFactory.getLogger(RunningFit.class);

    private final long fitId;
    private final Order order;
    private final CommonRows commonRows;
    private final FitOptions.Method method;
    private final ResolvedOptions options;
    private final Queue<StoredPass> passes = EvictingQueue.create(MAX_STORED_PASS_COUNT);
    private final StoredPass.Builder nextPass = StoredPass.newBuilder().setPass(1);
    private volatile FitPhase phase = FitPhase.QUEUED;

    private RunningFit(
            long fitId, Order order, CommonRows commonRows, FitOptions.Method method, ResolvedOptions options) {
        this.method = method;
        this.fitId = fitId;
        this.order = order;
        this.commonRows = commonRows;
        this.options = options;
    }

    /** Returns the fits with {@code fitIds} by the series that they read. */
    static Map<SeriesDescriptor, List<RunningFit>> groupBySeries(Search search, List<Long> fitIds) {
        SearchRequest request = SearchDefinitions.toRequest(search.definition());
        SeriesDescriptor series = request.series();
        CommonRows commonRows = new CommonRows(
                search.definition().getOrdersList().stream().map(Order::parse).toList(), request.fitOptions());
        ResolvedOptions options = new ResolvedOptions(search);
        return fitIds.stream()
                .map(fitId -> new RunningFit(
                        fitId,
                        Order.parse(search.getOrder(fitId)),
                        commonRows,
                        request.fitOptions().method(),
                        options))
                .collect(Collectors.groupingBy(
                        fit -> series.withOnGap(options.getOnGap(fit.fitId)).resolveFor(fit.order)));
    }

    long getFitId() {
        return fitId;
    }

    Order getOrder() {
        return order;
    }

    /** It is called again if the fit has had to queue for memory. */
    FitOutcome fitModel(TableSeries series, Estimator estimator) {
        try {
            clearPasses();
            phase = FitPhase.FITTING;
            FittedModel model = series.getPlan().adjustRowCount(estimator.fitOrder(series, order, this));
            Forecaster.EndState endState = Forecaster.computeEndState(
                    FitResult.toForecastModel(
                            model, series.getPlan().statistics().readingCount()),
                    series,
                    method);
            FitResult result = new FitResult(
                    model,
                    RankScores.compute(
                            model,
                            commonRows.computeSumsOfSquares(
                                    model, series, series.getPlan().getDrawnRowCount())),
                    FittedRows.of(series.getPlan(), ScheduleCache.inferSchedule(series)),
                    endState.filteredState(),
                    endState.recentVariance(),
                    series.getChunkCount(),
                    series.getBytesRedistributed());
            StoredFit message = StoredFits.toMessage(result);
            options.checkSameRows(message);
            return buildOutcome(message).build();
        } catch (ArimadbException e) {
            return createFailure(
                    e.getCode() == ErrorCode.LIMIT_EXCEEDED && series.getFilledRowCount() > 0
                            ? new ArimadbException(
                                    e.getCode(), e.getMessage() + "; on_gap => 'draw' may need less, but is biased", e)
                            : e);
        } catch (RuntimeException | Error e) {
            return createFailure(e);
        }
    }

    FitOutcome createFailure(Throwable cause) {
        ArimadbException failure = RpcCalls.toException(cause);
        if (failure.getCode() == ErrorCode.INTERNAL_ERROR
                && !Thread.currentThread().isInterrupted()) {
            LOGGER.error("Fit {} of order {} failed", fitId, order, cause);
        }
        return buildOutcome(StoredFit.getDefaultInstance())
                .setErrorCode(failure.getCode().name())
                .setErrorMessage(failure.getMessage())
                .build();
    }

    /** Called for every task. The retries of tasks that do not evaluate the objective count towards the next pass. */
    synchronized void recordReport(PassReport report) {
        nextPass.setChunkCount(report.chunkCount())
                .setRowCount(report.rowCount())
                .setRetryCount(nextPass.getRetryCount() + report.retryCount())
                .setDurationNanos(report.duration().toNanos());
    }

    synchronized ProgressResponse.Fit.Builder getProgress(boolean includePasses) {
        return ProgressResponse.Fit.newBuilder()
                .setPhase(phase.getDescription())
                .addAllPasses(includePasses ? passes : List.of());
    }

    @Override
    public void onPhase(FitPhase newPhase) {
        phase = newPhase;
    }

    @Override
    public synchronized void onPass(int iteration, double sumOfSquares, double boundaryMismatch) {
        passes.add(nextPass.setIteration(iteration)
                .setSumOfSquares(sumOfSquares)
                .setBoundaryMismatch(boundaryMismatch)
                .build());
        nextPass.setPass(nextPass.getPass() + 1).clearRetryCount();
    }

    private synchronized void clearPasses() {
        passes.clear();
        nextPass.clear().setPass(1);
    }

    private synchronized FitOutcome.Builder buildOutcome(StoredFit fit) {
        phase = FitPhase.COMMITTING;
        return FitOutcome.newBuilder()
                .setFitId(fitId)
                .setResult(fit.toBuilder().addAllPasses(passes).build().toByteString());
    }
}
