package io.arimadb.coordinator.fit;

import com.google.common.collect.Iterators;
import io.arimadb.model.diagnostics.EstimatePage;
import io.arimadb.model.diagnostics.EstimateQuery;
import io.arimadb.model.forecast.EstimateTask;
import io.arimadb.model.readings.TimeGrid;
import io.arimadb.model.series.RowRange;
import io.arimadb.rpc.chunk.EstimateMessages;
import io.arimadb.rpc.chunk.GridMessages;
import io.arimadb.rpc.proto.AnalysisResult;
import io.arimadb.rpc.proto.EstimateQueryMessage;
import java.util.Iterator;
import java.util.function.Function;

/**
 * The results of {@code arima_fill} or {@code arima_anomalies} on one series. It holds only the first page.
 *
 * @param pageReader computes a later page; any thread may call it while the series' snapshot is pinned
 */
public record Estimates(TimeGrid grid, EstimatePage firstPage, Function<RowRange, EstimatePage> pageReader) {
    /** @param analysis runs a query on the series of {@code first} */
    static Estimates create(
            AnalysisResult first, EstimateQuery query, Function<EstimateQueryMessage, AnalysisResult> analysis) {
        return new Estimates(
                GridMessages.toGrid(first.getEstimates().getGrid()),
                EstimateMessages.toPage(first.getEstimates().getPage()),
                rows -> EstimateMessages.toPage(analysis.apply(EstimateMessages.toMessage(query.withPage(rows)))
                        .getEstimates()
                        .getPage()));
    }

    /** Returns the end of the rows that {@code query} depends on. An anomaly needs no later reading. */
    static long getLastTime(EstimateQuery query) {
        return query.kind() == EstimateTask.Kind.ANOMALY ? query.lastKey() : Long.MAX_VALUE;
    }

    /** Returns the pages in time order, each computed when it is reached. */
    public Iterator<EstimatePage> iteratePages() {
        return Iterators.concat(
                Iterators.singletonIterator(firstPage),
                Iterators.transform(firstPage.laterPages().iterator(), pageReader::apply));
    }
}
