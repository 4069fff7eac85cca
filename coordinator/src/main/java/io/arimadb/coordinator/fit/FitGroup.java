package io.arimadb.coordinator.fit;

import static java.util.Objects.requireNonNull;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.chunk.SeriesPhase;
import io.arimadb.coordinator.layout.TableSeries;
import io.arimadb.model.FitPhase;
import io.arimadb.model.estimator.Estimator;
import io.arimadb.model.search.OrderFitter;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.ProgressResponse;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/** The fits of a search that have the same row options, and therefore share one series and its scans. */
final class FitGroup extends FitExecution {
    static final int MAX_THREAD_COUNT = 32;

    private final List<RunningFit> fits;
    private final OrderFitter fitter;
    private final Consumer<FitOutcome> outcomeListener;
    private final Queue<RunningFit> unstartedFits;
    private final AtomicInteger unfinishedCount;
    private volatile String durationNotice = "";

    FitGroup(List<RunningFit> fits, OrderFitter fitter, Consumer<FitOutcome> outcomeListener) {
        this.fits = fits;
        this.fitter = fitter;
        this.outcomeListener = outcomeListener;
        unstartedFits = new ConcurrentLinkedQueue<>(fits);
        unfinishedCount = new AtomicInteger(fits.size());
    }

    /**
     * Gives every fit an outcome, unless the calling thread is interrupted.
     *
     * @param seriesOpener takes the series' phase listener
     */
    void runFits(Function<Consumer<SeriesPhase>, TableSeries> seriesOpener) {
        runFits(seriesOpener, CompletableFuture.completedFuture(null));
    }

    /** Runs only {@link SearchQueue#GUARANTEED_FITS_PER_OWNER} fits at a time until {@code fullAdmission} completes. */
    void runFits(Function<Consumer<SeriesPhase>, TableSeries> seriesOpener, CompletableFuture<Void> fullAdmission) {
        try {
            var _ = TableSeries.callWithSeries(() -> seriesOpener.apply(this::setSeriesPhase), series -> {
                runThreads(series, fullAdmission);
                if (!unstartedFits.isEmpty() && !Thread.currentThread().isInterrupted()) {
                    throw new ArimadbException(
                            ErrorCode.OUT_OF_MEMORY, "a fit needs more memory than its series holds");
                }
                return series;
            });
        } catch (RuntimeException | Error e) {
            finishUnstartedFits(fit -> Optional.of(fit.getRecorder().createFailure(e)));
        }
    }

    private int getThreadCount() {
        return Math.min(unfinishedCount.get(), MAX_THREAD_COUNT);
    }

    @Override
    void addProgress(ProgressResponse.Builder response, boolean includePasses) {
        SeriesPhase phase = getSeriesPhase();
        for (RunningFit fit : fits) {
            ProgressResponse.Fit.Builder progress = fit.getRecorder().getProgress(includePasses);
            progress.setPhase(
                    phase == SeriesPhase.Step.FITTING ? progress.getPhase() + durationNotice : phase.getDescription());
            response.putFits(fit.getFitId(), progress.build());
        }
    }

    private void runThreads(TableSeries series, CompletableFuture<Void> fullAdmission) {
        durationNotice = LikelihoodDuration.formatNotice(
                fits.stream().map(RunningFit::getOrder).toList(),
                series.getRowCount(),
                series.getFilledRowCount(),
                series.getCoreCount());
        long bytesPerThread = unstartedFits.stream()
                .mapToLong(fit -> Estimator.estimateThreadBytes(fit.getOrder()))
                .max()
                .orElse(0);
        int threadCount = series.reserveThreads(Math.max(1, getThreadCount()), bytesPerThread);
        // The optimizer computes for long stretches, which on virtual threads would delay all I/O.
        try (ExecutorService threads = Executors.newThreadPerTaskExecutor(
                Thread.ofPlatform().daemon().name("fit").factory())) {
            CompletableFuture<Void> admissionOrEnd = fullAdmission.copy();
            IntConsumer threadStarter = count -> Stream.generate(() -> createFitTask(series, admissionOrEnd))
                    .limit(count)
                    .toList()
                    .forEach(threads::execute);
            int firstCount =
                    fullAdmission.isDone() ? threadCount : Math.min(threadCount, SearchQueue.GUARANTEED_FITS_PER_OWNER);
            threadStarter.accept(firstCount);
            if (firstCount < threadCount) {
                var _ = Blocking.await(admissionOrEnd);
                if (fullAdmission.isDone()) {
                    threadStarter.accept(Math.min(threadCount - firstCount, unstartedFits.size()));
                }
            }
        }
    }

    /** The task completes {@code end} when it takes no further fit. */
    private Runnable createFitTask(TableSeries series, CompletableFuture<Void> end) {
        AtomicReference<RunningFit> currentFit = new AtomicReference<>();
        TableSeries handle =
                series.observe(report -> requireNonNull(currentFit.get()).recordReport(report));
        return () -> {
            try (handle) {
                finishUnstartedFits(fit -> {
                    currentFit.set(fit);
                    FitOutcome outcome = fit.fitModel(handle, fitter);
                    boolean needsMemory = outcome.getErrorCode().equals(ErrorCode.OUT_OF_MEMORY.name())
                            && handle.findReopener().isPresent();
                    return needsMemory ? Optional.empty() : Optional.of(outcome);
                });
            } finally {
                end.complete(null);
            }
        };
    }

    /** Stops at the first fit for which {@code action} has no outcome. That fit queues again. */
    private void finishUnstartedFits(Function<RunningFit, Optional<FitOutcome>> action) {
        RunningFit fit;
        while (!Thread.currentThread().isInterrupted() && (fit = unstartedFits.poll()) != null) {
            Optional<FitOutcome> outcome = action.apply(fit);
            if (outcome.isEmpty()) {
                fit.getRecorder().onPhase(FitPhase.QUEUED);
                unstartedFits.add(fit);
                return;
            }
            unfinishedCount.decrementAndGet();
            outcomeListener.accept(outcome.get());
        }
    }
}
