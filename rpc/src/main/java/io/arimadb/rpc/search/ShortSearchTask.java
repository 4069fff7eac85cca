package io.arimadb.rpc.search;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.arimadb.common.TaskGroup;
import io.arimadb.common.TimeSlicer;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.regression.RegressionInputs;
import io.arimadb.model.regression.RegressionSpec;
import io.arimadb.model.search.SearchSpec;
import io.arimadb.model.search.ShortSearch;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.ShortSearchRequest;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.ColumnVector;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.codec.RowBatchCodec;
import java.util.Arrays;
import java.util.List;

/** The computation of a {@link ShortSearchRequest}, which has the same outcomes on a worker and on a coordinator. */
public final class ShortSearchTask {
    private final ShortSearchRequest request;
    private final SearchSpec spec;
    private final int threadCount;

    public ShortSearchTask(ShortSearchRequest request, int maxThreadCount) {
        this.request = request;
        spec = SeriesMessages.toSpec(request.getSpec());
        threadCount = Math.min(maxThreadCount, request.getOrderIndexesCount());
    }

    public static ByteString encodeColumn(Readings readings) {
        long[] valueBits = new long[readings.count()];
        for (int index = 0; index < valueBits.length; index++) {
            valueBits[index] = Double.doubleToRawLongBits(readings.values()[index]);
        }
        return UnsafeByteOperations.unsafeWrap(RowBatchCodec.encode(new RowBatch(
                List.of(
                        ColumnVector.ofLongs(ColumnType.BIGINT, Arrays.copyOf(readings.keys(), readings.count())),
                        ColumnVector.ofLongs(ColumnType.DOUBLE_PRECISION, valueBits)),
                readings.count())));
    }

    public static Readings decodeColumn(ByteString bytes) {
        RowBatch rows = RowBatchCodec.decode(bytes.toByteArray());
        ColumnVector valueColumn = rows.getColumn(1);
        double[] values = new double[rows.getRowCount()];
        for (int index = 0; index < values.length; index++) {
            values[index] = valueColumn.getDouble(index);
        }
        return new Readings(rows.getColumn(0).getLongs(), values, values.length);
    }

    /** Bounds what the search holds between its steps, with its columns. */
    public long estimateBytes() {
        return ShortSearch.estimateBytes(request.getMaxRowCount(), spec, threadCount);
    }

    /**
     * Returns an outcome for each of the request's order indexes.
     *
     * @param columns the value column, and then the request's regressor columns
     */
    public List<FitOutcome> fitOrders(
            List<Readings> columns, TaskResources resources, TimeSlicer slicer, String queueKey) {
        RegressionInputs regressors = spec.regression() instanceof RegressionSpec regression
                ? new RegressionInputs(regression, columns.subList(1, columns.size()), null)
                : null;
        ShortSearch search = new ShortSearch(
                columns.getFirst(), SeriesMessages.toColumns(request.getColumns()), spec, resources, regressors);
        return spec.hasAutomaticOrders()
                ? AutomaticSearch.run(
                        () -> slicer.call(queueKey, search::chooseOrders),
                        choice -> fitOrders(
                                search.withChoice(choice),
                                request.getOrderIndexesList()
                                        .subList(0, choice.orders().size()),
                                slicer,
                                queueKey))
                : fitOrders(search, request.getOrderIndexesList(), slicer, queueKey);
    }

    private List<FitOutcome> fitOrders(
            ShortSearch search, List<Integer> orderIndexes, TimeSlicer slicer, String queueKey) {
        return TaskGroup.mapConcurrently(
                orderIndexes, threadCount, index -> slicer.call(queueKey, () -> fitOrder(search, index)));
    }

    private static FitOutcome fitOrder(ShortSearch search, int orderIndex) {
        FitRecorder recorder = new FitRecorder(orderIndex, search.getOrders().get(orderIndex));
        try {
            return recorder.createOutcome(StoredFits.toMessage(search.fitOrder(orderIndex, recorder)));
        } catch (RuntimeException | Error e) {
            return recorder.createFailure(TaskResources.checkFinalFailure(e));
        }
    }
}
