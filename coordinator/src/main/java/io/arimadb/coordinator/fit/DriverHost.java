package io.arimadb.coordinator.fit;

import com.google.common.collect.Comparators;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.BackgroundLoop;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.KeyedSemaphore;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.layout.SeriesSource;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.proto.AnalysisRequest;
import io.arimadb.rpc.proto.AnalysisResponse;
import io.arimadb.rpc.proto.BlockReservation;
import io.arimadb.rpc.proto.BlockTarget;
import io.arimadb.rpc.proto.DriverServiceGrpc;
import io.arimadb.rpc.proto.ProgressRequest;
import io.arimadb.rpc.proto.ProgressResponse;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs a {@link FitDriver} while this coordinator is the leader, and serves the calls of {@link DriverClient}. */
final class DriverHost extends DriverServiceGrpc.DriverServiceImplBase implements Catalog.LeaderService {
    /** An analysis shows its client no phase, so it must not wait for workers as long as a fit does. */
    private static final Duration MAX_ANALYSIS_WAIT = Duration.ofSeconds(30);

    private final Catalog catalog;
    private final DriverClient client;
    private final LongFunction<SeriesSource> seriesSourceFactory;
    private final Duration waitTimeout;
    private final CrashHistory crashHistory;

    /**
     * Bounds each user's long computations. They run on platform threads, so the operating system shares the cores equally
     * among the users. A permit is acquired before any memory is reserved.
     */
    private final KeyedSemaphore<UserIdentity> computePermitsByUser =
            new KeyedSemaphore<>(Math.max(2, Runtime.getRuntime().availableProcessors() / 2));

    private volatile @Nullable Leadership leadership;

    private record Leadership(FitDriver driver, SeriesSource seriesSource, ExecutorService analysisThreads) {}

    DriverHost(
            Catalog catalog,
            DriverClient client,
            LongFunction<SeriesSource> seriesSourceFactory,
            Duration waitTimeout,
            CrashHistory crashHistory) {
        this.catalog = catalog;
        this.client = client;
        this.seriesSourceFactory = seriesSourceFactory;
        this.waitTimeout = waitTimeout;
        this.crashHistory = crashHistory;
    }

    @Override
    public Catalog.Registration start(long epoch) {
        SeriesSource seriesSource = seriesSourceFactory.apply(epoch);
        Leadership started = new Leadership(
                new FitDriver(catalog, epoch, seriesSource, waitTimeout, crashHistory),
                seriesSource,
                // The filter computes for long stretches, which on virtual threads would delay all I/O.
                Executors.newThreadPerTaskExecutor(
                        Thread.ofPlatform().daemon().name("analysis").factory()));
        leadership = started;
        SeriesPreloader preloader = new SeriesPreloader(catalog, seriesSource, waitTimeout);
        BackgroundLoop sampler = crashHistory.startSampling();
        return () -> {
            leadership = null;
            sampler.stop();
            preloader.close();
            started.driver().close();
            started.analysisThreads().shutdownNow();
            seriesSource.close();
        };
    }

    @Override
    public void getProgress(ProgressRequest request, StreamObserver<ProgressResponse> observer) {
        RpcCalls.respond(observer, () -> getLeadership().driver().getProgress(request));
    }

    @Override
    public void analyze(AnalysisRequest request, StreamObserver<AnalysisResponse> observer) {
        RpcCalls.respondInterruptibly(observer, () -> runAnalysis(getLeadership(), request));
    }

    @Override
    public void reserveBlock(BlockReservation request, StreamObserver<BlockTarget> observer) {
        RpcCalls.respond(observer, () -> client.reserveLocalBlock(request));
    }

    private AnalysisResponse runAnalysis(Leadership current, AnalysisRequest request) {
        Analysis analysis =
                new Analysis(request, current.seriesSource(), Comparators.min(waitTimeout, MAX_ANALYSIS_WAIT));
        Supplier<AnalysisResponse> computation = () -> analysis.computeResponse(catalog, client::reserveRemoteBlock);
        // The other analyses compute on the workers.
        var response = new FutureTask<>(() -> request.hasForecast() || request.hasBacktest()
                ? Blocking.callWithPermit(computePermitsByUser.getSemaphore(analysis.getOwner()), computation)
                : computation.get());
        try {
            current.analysisThreads().execute(response);
            return Blocking.await(response);
        } catch (RuntimeException e) {
            if (current.analysisThreads().isShutdown()) {
                throw createNotLeaderError();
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

    private Leadership getLeadership() {
        return Optional.ofNullable(leadership).orElseThrow(this::createNotLeaderError);
    }

    private ArimadbException createNotLeaderError() {
        return new ArimadbException(
                ErrorCode.UNAVAILABLE, "coordinator %d is not the leader".formatted(catalog.getCoordinatorId()));
    }
}
