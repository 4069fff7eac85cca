package io.arimadb.worker.series;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.arimadb.common.BudgetedCache;
import io.arimadb.common.FairExecutor;
import io.arimadb.common.MemoryBudget;
import io.arimadb.common.TimeSlicer;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.regression.RegressorTable;
import io.arimadb.model.search.ShortSearch;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.rpc.block.BlockWriter;
import io.arimadb.rpc.chunk.ChunkClient;
import io.arimadb.rpc.chunk.RegressionMessages;
import io.arimadb.rpc.proto.ActivityRequest;
import io.arimadb.rpc.proto.ActivityResponse;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.RegressorTableMessage;
import io.arimadb.rpc.proto.RowSource;
import io.arimadb.rpc.proto.SeriesBatchRequest;
import io.arimadb.rpc.proto.SeriesBatchResponse;
import io.arimadb.rpc.proto.SeriesServiceGrpc;
import io.arimadb.rpc.proto.ShortSearchColumns;
import io.arimadb.rpc.proto.ShortSearchRequest;
import io.arimadb.rpc.proto.ShortSearchResponse;
import io.arimadb.rpc.search.ShortSearchTask;
import io.arimadb.rpc.search.TaskResources;
import io.arimadb.storage.KeyCodec;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.worker.chunk.ReadingsReader;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The worker's side of {@code series_tasks.proto}. */
public final class SeriesService extends SeriesServiceGrpc.SeriesServiceImplBase implements AutoCloseable {
    private final ReadingsReader reader;
    private final ChunkClient peers;
    private final TimeSlicer slicer;
    private final MemoryBudget budget;
    private final FitBlockWriter fitWriter;
    private final int coreCount;

    /** By digest. */
    private final BudgetedCache regressorTables;

    public SeriesService(ReadingsReader reader, WorkerDirectory directory, FairExecutor executor, MemoryBudget budget) {
        peers = new ChunkClient(directory);
        this.reader = reader;
        this.budget = budget;
        slicer = new TimeSlicer(executor);
        fitWriter = new FitBlockWriter(new BlockWriter(directory), executor, budget);
        coreCount = executor.getThreadCount();
        regressorTables = new BudgetedCache(budget, "the regressor tables of series", budget.getMaxShareBytes() / 4);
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
    public void readColumns(ShortSearchRequest request, StreamObserver<ShortSearchColumns> observer) {
        RpcCalls.respondInterruptibly(observer, () -> encodeColumns(request));
    }

    @Override
    public void runBatch(SeriesBatchRequest request, StreamObserver<SeriesBatchResponse> observer) {
        RpcCalls.respondInterruptibly(observer, () -> computeBatch(request));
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
        regressorTables.close();
    }

    private SeriesBatchResponse computeBatch(SeriesBatchRequest request) {
        if (request.hasDescribeExtent()) {
            return new ExtentBatch(request, reader.getCopies(), budget).computeResponse(peers);
        }
        RegressorTable regressorTable = findRegressorTable(request);
        boolean lacksTable =
                regressorTable == null && !request.getRegressorTableDigest().isEmpty();
        if (lacksTable || request.getItemsCount() == 0) {
            return SeriesBatchResponse.newBuilder()
                    .setLacksRegressorTable(lacksTable)
                    .build();
        }
        SeriesBatchResponse response =
                new SeriesBatch(request, regressorTable, reader, slicer, budget).computeResponse(peers);
        return request.hasOutput() ? fitWriter.writeFits(request, response) : response;
    }

    private @Nullable RegressorTable findRegressorTable(SeriesBatchRequest request) {
        ByteString digest = request.getRegressorTableDigest();
        if (!request.hasRegressorTable()) {
            return (RegressorTable) regressorTables.findValue(digest).orElse(null);
        }
        RegressorTableMessage message = request.getRegressorTable();
        return digest.isEmpty()
                ? RegressionMessages.toTable(message)
                : (RegressorTable) regressorTables.getValue(
                        // A parsed field may be a view of the whole request.
                        ByteString.copyFrom(digest.toByteArray()),
                        message.getCells().size(),
                        () -> RegressionMessages.toTable(message));
    }

    private List<FitOutcome> fitOrders(ShortSearchRequest request) {
        ShortSearchTask task = new ShortSearchTask(request, coreCount);
        RowSource rows = request.getRows();
        try (TaskResources resources = new TaskResources(budget, reader.reserveMemory(rows, task.estimateBytes()))) {
            return task.fitOrders(readColumns(request), resources, slicer, rows.getQueueKey());
        }
    }

    private ShortSearchColumns encodeColumns(ShortSearchRequest request) {
        long byteCount =
                ShortSearch.estimateBytes(request.getMaxRowCount()) * (1 + request.getRegressorColumnIndexesCount());
        try (var _ = reader.reserveMemory(request.getRows(), byteCount)) {
            return ShortSearchColumns.newBuilder()
                    .addAllColumns(Lists.transform(readColumns(request), ShortSearchTask::encodeColumn))
                    .build();
        }
    }

    private List<Readings> readColumns(ShortSearchRequest request) {
        int valueIndex = request.getColumns().getValueColumnIndex();
        long rowCount = request.getMaxRowCount();
        boolean omitsNullRows = EstimatorVersion.fromMessage(request.getSpec().getEstimatorVersion())
                .isAtLeast(EstimatorVersion.THIRD);
        return Stream.concat(Stream.of(valueIndex), request.getRegressorColumnIndexesList().stream())
                .map(index -> omitsNullRows && index != valueIndex
                        ? reader.readRegressor(request.getRows(), KeyRangeSet.ALL, index, valueIndex, rowCount)
                        : reader.readSeries(
                                request.getRows(), KeyRangeSet.ALL, KeyCodec.IDENTITY, index, Map.of(0, rowCount)))
                .map(result -> result.getReadings(0))
                .toList();
    }
}
