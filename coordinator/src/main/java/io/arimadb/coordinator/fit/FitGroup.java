package io.arimadb.coordinator.fit;

import static java.util.Objects.requireNonNull;

import io.arimadb.coordinator.chunk.SeriesPhase;
import io.arimadb.coordinator.layout.TableSeries;
import io.arimadb.model.FitOptions;
import io.arimadb.model.estimator.Estimator;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.ProgressResponse;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** The fits of a search that have the same row options, and therefore share one series and its scans. */
final class FitGroup {
    private static final int MAX_THREAD_COUNT = 32;

    private final List<RunningFit> fits;
    private final Estimator estimator;
    private final Consumer<FitOutcome> outcomeListener;
    private final Queue<RunningFit> unstartedFits;
    private final AtomicInteger unfinishedCount;
    private volatile SeriesPhase seriesPhase = SeriesPhase.Step.PLANNING;

    FitGroup(List<RunningFit> fits, FitOptions options, Consumer<FitOutcome> outcomeListener) {
        this.fits = fits;
        estimator = new Estimator(options);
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
        // The optimizer computes for long stretches, which on virtual threads would delay all I/O.
        try (TableSeries series = seriesOpener.apply(phase -> seriesPhase = phase);
                ExecutorService threads = Executors.newThreadPerTaskExecutor(
                        Thread.ofPlatform().daemon().name("fit").factory())) {
            List<Runnable> tasks = Stream.generate(() -> createFitTask(series))
                    .limit(getThreadCount())
                    .toList();
            tasks.forEach(threads::execute);
        } catch (RuntimeException | Error e) {
            finishUnstartedFits(fit -> fit.createFailure(e));
        }
    }

    int getThreadCount() {
        return Math.min(unfinishedCount.get(), MAX_THREAD_COUNT);
    }

    void addProgress(ProgressResponse.Builder response, boolean includePasses) {
        SeriesPhase phase = seriesPhase;
        for (RunningFit fit : fits) {
            ProgressResponse.Fit.Builder progress = fit.getProgress(includePasses);
            response.putFits(
                    fit.getFitId(),
                    (phase == SeriesPhase.Step.FITTING ? progress : progress.setPhase(phase.getDescription())).build());
        }
    }

    private Runnable createFitTask(TableSeries series) {
        AtomicReference<RunningFit> currentFit = new AtomicReference<>();
        TableSeries handle =
                series.observe(report -> requireNonNull(currentFit.get()).recordReport(report));
        return () -> {
            try (handle) {
                finishUnstartedFits(fit -> {
                    currentFit.set(fit);
                    return fit.fitModel(handle, estimator);
                });
            }
        };
    }

    private void finishUnstartedFits(Function<RunningFit, FitOutcome> action) {
        RunningFit fit;
        while (!Thread.currentThread().isInterrupted() && (fit = unstartedFits.poll()) != null) {
            FitOutcome outcome = action.apply(fit);
            unfinishedCount.decrementAndGet();
            outcomeListener.accept(outcome);
        }
    }
}
