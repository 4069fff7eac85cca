package io.arimadb.coordinator.fit;

import com.google.common.collect.Comparators;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.KeyedSemaphore;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.layout.SeriesSource;
import io.arimadb.rpc.proto.AnalysisRequest;
import io.arimadb.rpc.proto.AnalysisResponse;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;

/** Runs a driver's analyses, each on a thread of its own. */
final class AnalysisRunner implements AutoCloseable {
    /** An analysis shows its client no phase, so it must not wait for workers as long as a fit does. */
    private static final Duration MAX_WAIT = Duration.ofSeconds(30);

    private final Catalog catalog;
    private final DriverClient client;
    private final SeriesSource seriesSource;
    private final Duration waitTimeout;

    /**
     * Bounds each user's long computations. They run on platform threads, so the operating system shares the cores equally
     * among the users. A permit is acquired before any memory is reserved.
     */
    private final KeyedSemaphore<UserIdentity> computePermitsByUser =
            new KeyedSemaphore<>(Math.max(2, Runtime.getRuntime().availableProcessors() / 2));

    /** The filter computes for long stretches, which on virtual threads would delay all I/O. */
    private final ExecutorService threads = Executors.newThreadPerTaskExecutor(
            Thread.ofPlatform().daemon().name("analysis").factory());

    AnalysisRunner(Catalog catalog, DriverClient client, SeriesSource seriesSource, Duration waitTimeout) {
        this.catalog = catalog;
        this.client = client;
        this.seriesSource = seriesSource;
        this.waitTimeout = Comparators.min(waitTimeout, MAX_WAIT);
    }

    /** A failure of the analysis itself is part of the response. After {@link #close}, this throws {@code UNAVAILABLE}. */
    AnalysisResponse runAnalysis(AnalysisRequest request) {
        Analysis analysis = new Analysis(request, seriesSource, waitTimeout);
        Supplier<AnalysisResponse> computation = () -> analysis.computeResponse(catalog, client::reserveRemoteBlock);
        // The other analyses compute on the workers.
        var response = new FutureTask<>(() -> request.hasForecast() || request.hasBacktest()
                ? Blocking.callWithPermit(computePermitsByUser.getSemaphore(analysis.getOwner()), computation)
                : computation.get());
        try (var _ = client.getBudget()
                .chargeBytes(
                        analysis.getOwner(), "a table's snapshot", AnalysisTables.estimateReceivedBytes(request))) {
            threads.execute(response);
            return Blocking.await(response);
        } catch (RuntimeException e) {
            if (threads.isShutdown()) {
                throw new ArimadbException(
                        ErrorCode.UNAVAILABLE,
                        "coordinator %d has stopped its analyses".formatted(catalog.getCoordinatorId()),
                        e);
            }
            if (e instanceof ArimadbException failure) {
                return AnalysisResponse.newBuilder()
                        .setErrorCode(failure.getCode().name())
                        .setErrorMessage(failure.getMessage())
                        .build();
            }
            throw e;
        } finally {
            response.cancel(true);
        }
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }
}
