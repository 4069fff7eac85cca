package io.arimadb.coordinator.fit;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.ListenableFuture;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.BackgroundLoop;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.layout.SeriesSource;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.proto.AnalysisRequest;
import io.arimadb.rpc.proto.AnalysisResponse;
import io.arimadb.rpc.proto.AssignedAnalysis;
import io.arimadb.rpc.proto.DriverAssignment;
import io.arimadb.rpc.proto.DriverServiceGrpc;
import io.arimadb.rpc.proto.DriverStatus;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.OutcomeBatch;
import io.arimadb.rpc.proto.OutcomeReceipt;
import io.arimadb.rpc.proto.ProgressRequest;
import io.arimadb.rpc.proto.ProgressResponse;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The leader's part in searches during one epoch: it sends the decisions of a {@link SearchAssigner}, and commits outcomes. */
final class Leadership implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Leadership.class);

    /** The workers' memory, a search's wait for workers and a driver's health change without a wakeup. */
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    private static final Duration ASSIGNMENT_TIMEOUT = Duration.ofSeconds(2);

    /** A new leader starts no search for this long, unless all drivers have said what they run. */
    private static final Duration INQUIRY_TIMEOUT = Duration.ofMillis(700);

    /** Shorter than the timeout of the call that asks the leader. */
    private static final Duration PROGRESS_TIMEOUT = Duration.ofMillis(700);

    private static final Duration ROUTE_INTERVAL = Duration.ofSeconds(1);

    private final Catalog catalog;
    private final long epoch;
    private final SearchDriver localDriver;
    private final DriverClient client;
    private final SeriesSource seriesSource;
    private final SearchAssigner assigner;
    private final Semaphore roundWakeups = new Semaphore(1);
    private final List<Semaphore> wakeupsByDriverId;
    private final Catalog.Registration subscription;
    private final List<BackgroundLoop> loops = new ArrayList<>();
    private final Stopwatch age = Stopwatch.createStarted();

    /** The fields below belong to the thread of {@link #runRound}. */
    private final List<FitOutcome> uncommittedFailures = new ArrayList<>();

    private final Stopwatch routeAge = Stopwatch.createStarted();
    private @Nullable Runnable remoteSeriesCloser;

    Leadership(Catalog catalog, long epoch, SearchDriver localDriver, DriverClient client) {
        this.catalog = catalog;
        this.epoch = epoch;
        this.localDriver = localDriver;
        this.client = client;
        seriesSource = localDriver.getSeriesSource();
        wakeupsByDriverId = Stream.generate(() -> new Semaphore(1))
                .limit(client.getCoordinatorCount())
                .toList();
        assigner = new SearchAssigner(
                catalog.getCoordinatorId(),
                epoch,
                // A removed coordinator has no monitor, so a search that was assigned to it would never be queued
                // again.
                Maps.filterValues(localDriver.getRoutes(), driverId -> driverId < wakeupsByDriverId.size()),
                localDriver.getShortSearches(),
                System::nanoTime,
                driverId -> wakeupsByDriverId.get(driverId).release());
        uncommittedFailures.addAll(assigner.updateSearches(catalog.getLocalState()));
        subscription = catalog.addChangeListener(_ -> roundWakeups.release());
        loops.add(BackgroundLoop.start("search-assigner", Duration.ZERO, this::runRound));
        for (int id = 0; id < wakeupsByDriverId.size(); id++) {
            int driverId = id;
            DriverMonitor monitor = new DriverMonitor(assigner, driverId, System::nanoTime);
            loops.add(BackgroundLoop.start("driver-link", Duration.ZERO, () -> sendAssignment(driverId, monitor)));
        }
    }

    AssignerStatus getStatus() {
        return assigner.getStatus();
    }

    /** Commits, in one record, the outcomes that pass {@link SearchAssigner#fenceOutcomes}. */
    OutcomeReceipt commitOutcomes(OutcomeBatch batch) {
        CatalogState state = catalog.getLocalState();
        OutcomeReceipt.Builder receipt = OutcomeReceipt.newBuilder();
        List<FitOutcome> outcomes = new ArrayList<>();
        for (OutcomeBatch.Entry entry : batch.getEntriesList()) {
            List<FitOutcome> accepted = assigner.fenceOutcomes(state, batch.getDriverId(), entry);
            if (accepted.size() < entry.getOutcomesCount()) {
                receipt.addRefusedSearchIds(entry.getSearchId());
            }
            state.findSearch(entry.getSearchId())
                    .ifPresent(search -> accepted.stream()
                            .filter(outcome -> !search.outcomesByFitId().containsKey(outcome.getFitId()))
                            .forEach(outcomes::add));
        }
        finishFits(outcomes);
        return receipt.build();
    }

    /** Progress is advisory, so the searches of a driver that does not answer promptly are left out. */
    ProgressResponse collectProgress(ProgressRequest request) {
        ProgressResponse.Builder response = ProgressResponse.newBuilder();
        List<Future<ProgressResponse>> calls = new ArrayList<>();
        assigner.groupByDriver(request.getSearchIdsList()).asMap().forEach((driverId, searchIds) -> {
            ProgressRequest part = request.toBuilder()
                    .clearSearchIds()
                    .addAllSearchIds(searchIds)
                    .build();
            if (isLocal(driverId)) {
                response.putAllFits(localDriver.getProgress(part).getFitsMap());
            } else {
                calls.add(DriverServiceGrpc.newFutureStub(client.getChannel(driverId))
                        .withDeadlineAfter(PROGRESS_TIMEOUT)
                        .getProgress(part));
            }
        });
        for (Future<ProgressResponse> call : calls) {
            try {
                response.putAllFits(RpcCalls.call(call::get).getFitsMap());
            } catch (ArimadbException e) {
                LOGGER.debug("A driver did not report its progress: {}", e.getMessage());
            }
        }
        return response.build();
    }

    /** Runs the analysis on its table's driver. Throws {@code UNAVAILABLE} if that driver is lost. */
    AnalysisResponse forwardAnalysis(AnalysisRequest request) {
        while (isInquiring()) {
            Blocking.sleep(INQUIRY_TIMEOUT.dividedBy(20));
        }
        int driverId = catalog.getLocalState()
                .findTable(request.getSeries().getTableName())
                .map(table -> assigner.routeTable(table, /* mayMove= */ false))
                .filter(assigner::isAvailable)
                .orElse(catalog.getCoordinatorId());
        AssignedAnalysis analysis = AssignedAnalysis.newBuilder()
                .setAssignment(assigner.createAssignment(driverId))
                .setRequest(request)
                .build();
        if (isLocal(driverId)) {
            return localDriver.runAnalysis(analysis);
        }
        ListenableFuture<AnalysisResponse> call =
                DriverServiceGrpc.newFutureStub(client.getChannel(driverId)).runAnalysis(analysis);
        try {
            while (!RpcCalls.call(() -> Blocking.waitUntilDone(call, POLL_INTERVAL))) {
                if (!assigner.isAvailable(driverId)) {
                    throw new ArimadbException(
                            ErrorCode.UNAVAILABLE, "coordinator %d no longer drives the analysis".formatted(driverId));
                }
            }
            return call.resultNow();
        } finally {
            call.cancel(true);
        }
    }

    @Override
    public void close() {
        subscription.close();
        loops.forEach(BackgroundLoop::stop);
        loops.getFirst().close();
        trackRemoteSearches(false);
    }

    private void runRound() throws InterruptedException {
        waitForWakeup(roundWakeups);
        CatalogState state = catalog.getLocalState();
        uncommittedFailures.addAll(assigner.updateSearches(state));
        if (!isInquiring()) {
            assigner.assignSearches(seriesSource::getChunkMemoryBytes);
            refreshRoutes(state);
        }
        trackRemoteSearches(assigner.hasRemoteSearches());
        finishFits(uncommittedFailures);
        uncommittedFailures.clear();
    }

    private boolean isInquiring() {
        return age.elapsed().compareTo(INQUIRY_TIMEOUT) < 0
                && !IntStream.range(0, wakeupsByDriverId.size()).allMatch(assigner::isInquired);
    }

    /** After a restart, the tables would all go to the first driver that the workers reach. */
    private void refreshRoutes(CatalogState state) {
        if (routeAge.elapsed().compareTo(ROUTE_INTERVAL) >= 0
                && !seriesSource.areWorkersJoining()
                && (age.elapsed().compareTo(DriverMonitor.MAX_WORKER_SHORTAGE) >= 0
                        || IntStream.range(0, wakeupsByDriverId.size()).allMatch(assigner::isAvailable))) {
            routeAge.reset().start();
            assigner.refreshRoutes(SeriesPreloader.listPreloadedTables(state));
        }
    }

    private void trackRemoteSearches(boolean areRunning) {
        if (areRunning && remoteSeriesCloser == null) {
            remoteSeriesCloser = seriesSource.trackRemoteSeries();
        } else if (!areRunning && remoteSeriesCloser != null) {
            remoteSeriesCloser.run();
            remoteSeriesCloser = null;
        }
    }

    private void sendAssignment(int driverId, DriverMonitor monitor) throws InterruptedException {
        waitForWakeup(wakeupsByDriverId.get(driverId));
        boolean wasInquired = assigner.isInquired(driverId);
        boolean wasAvailable = assigner.isAvailable(driverId);
        DriverAssignment assignment = assigner.createAssignment(driverId);
        if (isLocal(driverId)) {
            assigner.acceptStatus(driverId, localDriver.applyAssignment(assignment));
        } else {
            try {
                DriverStatus status = RpcCalls.call(() -> DriverServiceGrpc.newBlockingStub(client.getChannel(driverId))
                        .withDeadlineAfter(ASSIGNMENT_TIMEOUT)
                        .applyAssignment(assignment));
                monitor.recordStatus(status, seriesSource.getLiveWorkerCount());
            } catch (ArimadbException e) {
                Blocking.checkInterrupted();
                if (monitor.recordFailure(e)) {
                    wakeupsByDriverId.get(driverId).release();
                }
            }
        }
        if (wasInquired != assigner.isInquired(driverId) || wasAvailable != assigner.isAvailable(driverId)) {
            roundWakeups.release();
        }
    }

    private void finishFits(List<FitOutcome> outcomes) {
        if (!outcomes.isEmpty()) {
            catalog.executeAsLeader(epoch, CatalogCommands.finishFits(outcomes));
            outcomes.forEach(outcome -> Metrics.counter(
                            "arimadb.fits", "status", outcome.getErrorCode().isEmpty() ? "complete" : "failed")
                    .increment());
        }
    }

    private boolean isLocal(int driverId) {
        return driverId == catalog.getCoordinatorId();
    }

    private static void waitForWakeup(Semaphore wakeups) throws InterruptedException {
        var _ = wakeups.tryAcquire(POLL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
        wakeups.drainPermits();
    }
}
