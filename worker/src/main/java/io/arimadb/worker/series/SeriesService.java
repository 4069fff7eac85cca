package io.arimadb.worker.series;

import io.arimadb.common.FairExecutor;
import io.arimadb.common.MemoryBudget;
import io.arimadb.common.TaskGroup;
import io.arimadb.common.TimeSlicer;
import io.arimadb.model.Order;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.regression.RegressionInputs;
import io.arimadb.model.regression.RegressionSpec;
import io.arimadb.model.search.SearchSpec;
import io.arimadb.model.search.ShortSearch;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.rpc.chunk.ChunkClient;
import io.arimadb.rpc.proto.ActivityRequest;
import io.arimadb.rpc.proto.ActivityResponse;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.RowSource;
import io.arimadb.rpc.proto.SeriesBatchRequest;
import io.arimadb.rpc.proto.SeriesBatchResponse;
import io.arimadb.rpc.proto.SeriesServiceGrpc;
import io.arimadb.rpc.proto.ShortSearchRequest;
import io.arimadb.rpc.proto.ShortSearchResponse;
import io.arimadb.rpc.search.FitRecorder;
import io.arimadb.rpc.search.SeriesMessages;
import io.arimadb.rpc.search.StoredFits;
import io.arimadb.storage.KeyCodec;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.worker.chunk.ReadingsReader;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;

/** The worker's side of {@code series_tasks.proto}. */
public final class SeriesService extends SeriesServiceGrpc.SeriesServiceImplBase implements AutoCloseable {
    private final ReadingsReader reader;
    private final ChunkClient peers;
    private final TimeSlicer slicer;
    private final MemoryBudget budget;
    private final int coreCount;

    public SeriesService(ReadingsReader reader, WorkerDirectory directory, FairExecutor executor, MemoryBudget budget) {
        peers = new ChunkClient(directory);
        this.reader = reader;
        this.budget = budget;
        slicer = new TimeSlicer(executor);
        coreCount = executor.getThreadCount();
    }

    @Override
    public void runSearch(ShortSearchRequest request, StreamObserver<ShortSearchResponse> observer) {
        RpcCalls.respondInterruptibly(
                observer,
                () -> ShortSearchResponse.newBuilder()
                        .addAllOutcomes(fitOrders(request))
                        .build());
    }

    @Override
    public void runBatch(SeriesBatchRequest request, StreamObserver<SeriesBatchResponse> observer) {
        RpcCalls.respondInterruptibly(
                observer,
                () -> request.hasDescribeExtent()
                        ? new ExtentBatch(request, reader.getCopies(), budget).computeResponse(peers)
                        : new SeriesBatch(request, reader, slicer, budget).computeResponse(peers));
    }

    @Override
    public void getActivity(ActivityRequest request, StreamObserver<ActivityResponse> observer) {
        RpcCalls.respond(
                observer,
                () -> ActivityResponse.newBuilder()
                        .setMarker(slicer.sumProcessorNanos(request.getQueueKey()))
                        .build());
    }

    @Override
    public void close() {
        slicer.close();
    }

    private List<FitOutcome> fitOrders(ShortSearchRequest request) {
        SearchSpec spec = SeriesMessages.toSpec(request.getSpec());
        RowSource rows = request.getRows();
        int threadCount = Math.min(coreCount, request.getOrderIndexesCount());
        long byteCount = ShortSearch.estimateBytes(request.getMaxRowCount(), spec, threadCount);
        try (TaskResources resources = new TaskResources(budget, reader.reserveMemory(rows, byteCount))) {
            Function<Integer, Readings> columnReader = index -> reader.readSeries(
                            rows, KeyRangeSet.ALL, KeyCodec.IDENTITY, index, Map.of(0, (long) request.getMaxRowCount()))
                    .getReadings(0);
            Readings readings = columnReader.apply(request.getColumns().getValueColumnIndex());
            List<Readings> storedColumns = request.getRegressorColumnIndexesList().stream()
                    .map(columnReader)
                    .toList();
            RegressionInputs regressors = spec.regression() instanceof RegressionSpec regression
                    ? new RegressionInputs(regression, storedColumns, null)
                    : null;
            ShortSearch search = new ShortSearch(
                    readings, SeriesMessages.toColumns(request.getColumns()), spec, resources, regressors);
            BiFunction<ShortSearch, List<Integer>, List<FitOutcome>> fitter =
                    (resolved, indexes) -> TaskGroup.mapConcurrently(
                            indexes,
                            threadCount,
                            index -> slicer.call(
                                    rows.getQueueKey(),
                                    () -> fitOrder(
                                            resolved,
                                            index,
                                            resolved.getOrders().get(index))));
            return spec.hasAutomaticOrders()
                    ? AutomaticSearch.run(
                            () -> slicer.call(rows.getQueueKey(), search::chooseOrders),
                            choice -> fitter.apply(
                                    search.withChoice(choice),
                                    request.getOrderIndexesList()
                                            .subList(0, choice.orders().size())))
                    : fitter.apply(search, request.getOrderIndexesList());
        }
    }

    private static FitOutcome fitOrder(ShortSearch search, int orderIndex, Order order) {
        FitRecorder recorder = new FitRecorder(orderIndex, order);
        try {
            return recorder.createOutcome(StoredFits.toMessage(search.fitOrder(orderIndex, recorder)));
        } catch (RuntimeException | Error e) {
            return recorder.createFailure(TaskResources.checkFinalFailure(e));
        }
    }
}
