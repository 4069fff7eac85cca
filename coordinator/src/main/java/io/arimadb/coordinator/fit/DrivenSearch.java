package io.arimadb.coordinator.fit;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.Priority;
import io.arimadb.coordinator.catalog.Search;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.layout.SeriesSource;
import io.arimadb.coordinator.option.SearchOptions;
import io.arimadb.coordinator.series.ShortSearchRunner;
import io.arimadb.model.selection.OrderSelector;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.proto.CatalogPosition;
import io.arimadb.rpc.proto.ChosenOrders;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.ProgressResponse;
import io.arimadb.rpc.search.FitRecorder;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One execution of a search's unfinished fits, each from its first step, on the pinned snapshot. Thread-safe. */
final class DrivenSearch {
    private static final Logger LOGGER = LoggerFactory.getLogger(DrivenSearch.class);

    private final Search search;
    private final CatalogPosition position;
    private final OutcomeSender sender;
    private final List<FitExecution> groups = new CopyOnWriteArrayList<>();
    private final List<Thread> threads = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Void> fullAdmission = new CompletableFuture<>();
    private int unfinishedCount;
    private volatile @Nullable Priority localPriority;
    private volatile boolean isStopped;

    /** @param position that of the assignment which starts the search */
    DrivenSearch(Search search, CatalogPosition position, OutcomeSender sender) {
        this.search = search;
        this.position = position;
        this.sender = sender;
        unfinishedCount = search.getRunningFitIds().size();
    }

    /** Returns the outcomes of a search that cannot start. */
    static List<FitOutcome> createFailures(Search search, Throwable cause) {
        LOGGER.error("Cannot start search {}", search.id(), cause);
        ArimadbException failure = RpcCalls.toException(cause);
        return search.getRunningFitIds().stream()
                .map(fitId -> FitOutcome.newBuilder()
                        .setFitId(fitId)
                        .setErrorCode(failure.getCode().name())
                        .setErrorMessage(failure.getMessage())
                        .build())
                .toList();
    }

    Search getSearch() {
        return search;
    }

    CatalogPosition getPosition() {
        return position;
    }

    /** Returns the priority with which this coordinator computes for the search, or null if it does not. */
    @Nullable
    Priority getLocalPriority() {
        return localPriority;
    }

    /** Until this is called, only {@link SearchQueue#GUARANTEED_FITS_PER_OWNER} fits of a series run at a time. */
    void admitAllFits() {
        fullAdmission.complete(null);
    }

    /** Starts the search as one task on a worker. Does not block. */
    void startTask(SearchRequest request, TableSnapshot snapshot, ShortSearchRunner runner, Duration waitTimeout) {
        WorkerFits fits = new WorkerFits(search, request);
        groups.add(fits);
        threads.add(Thread.startVirtualThread(() -> {
            List<FitOutcome> outcomes = fits.runFits(snapshot, runner, waitTimeout);
            setUnfinishedCount(outcomes.size());
            addOutcomes(outcomes);
        }));
    }

    /** Starts the optimizers on this coordinator. Does not block. */
    void startFits(SearchRequest request, TableSnapshot snapshot, SeriesSource seriesSource, Duration waitTimeout) {
        Priority priority = request.options().getValue(SearchOptions.PRIORITY);
        localPriority = priority;
        OrderChoice.SeriesOpener opener = (resolved, key, phaseListener) -> seriesSource.open(
                SearchDefinitions.toSeriesRequest(resolved, snapshot, key, waitTimeout, phaseListener)
                        .withRegressorTable(search.regressorTable()),
                priority);
        if (search.hasOrders()) {
            startGroups(search, opener, outcome -> outcome);
        } else {
            // The choice computes for long stretches, which on a virtual thread would delay all I/O.
            threads.add(Thread.ofPlatform().daemon().name("order-choice").start(() -> chooseAndStartGroups(opener)));
        }
    }

    private void chooseAndStartGroups(OrderChoice.SeriesOpener opener) {
        OrderChoice choice = new OrderChoice(search);
        groups.add(choice);
        try {
            ChosenOrders orders = choice.chooseOrders(opener);
            setUnfinishedCount(orders.getOrdersCount());
            startGroups(
                    search.withChoice(orders),
                    opener,
                    outcome -> outcome.toBuilder().setChoice(orders).build());
        } catch (RuntimeException | Error e) {
            setUnfinishedCount(1);
            addOutcomes(List.of(new FitRecorder(search.firstFitId(), OrderSelector.PLAIN_ORDER).createFailure(e)));
        } finally {
            groups.remove(choice);
        }
        // A concurrent stop may have missed the new threads.
        if (isStopped) {
            stopFits();
        }
    }

    private void startGroups(
            Search resolved, OrderChoice.SeriesOpener opener, UnaryOperator<FitOutcome> outcomeEditor) {
        SearchRequest request = SearchDefinitions.toRequest(resolved.definition());
        RunningFit.groupBySeries(resolved, resolved.getRunningFitIds()).forEach((seriesKey, fits) -> {
            FitGroup group = new FitGroup(
                    fits, request.createFitter(), outcome -> addOutcomes(List.of(outcomeEditor.apply(outcome))));
            groups.add(group);
            threads.add(Thread.startVirtualThread(() -> group.runFits(
                    phaseListener -> opener.openSeries(request, seriesKey, phaseListener), fullAdmission)));
        });
    }

    void failFits(Throwable cause) {
        addOutcomes(createFailures(search, cause));
    }

    /** Outcomes that have not been sent are discarded, since the interruption itself fails fits. */
    void stopFits() {
        isStopped = true;
        threads.forEach(Thread::interrupt);
    }

    boolean isStopped() {
        return isStopped;
    }

    boolean isWaitingForWorkers() {
        return groups.stream().anyMatch(FitExecution::isWaitingForWorkers);
    }

    void addProgress(ProgressResponse.Builder response, boolean includePasses) {
        groups.forEach(group -> group.addProgress(response, includePasses));
    }

    /** An automatic search can have fewer fits than it has reserved. */
    private synchronized void setUnfinishedCount(int count) {
        unfinishedCount = count;
    }

    /** Holds the lock, so that no outcome is queued after the one that ends the search. */
    private synchronized void addOutcomes(List<FitOutcome> outcomes) {
        unfinishedCount -= outcomes.size();
        sender.addOutcomes(this, outcomes, unfinishedCount == 0);
    }
}
