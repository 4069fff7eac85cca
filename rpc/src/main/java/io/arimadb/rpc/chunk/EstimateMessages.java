package io.arimadb.rpc.chunk;

import com.google.common.collect.Lists;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.Longs;
import io.arimadb.model.diagnostics.EstimatePage;
import io.arimadb.model.diagnostics.EstimateQuery;
import io.arimadb.model.forecast.EstimateTask;
import io.arimadb.model.readings.TimeGrid;
import io.arimadb.model.series.RowRange;
import io.arimadb.rpc.proto.AnalysisResponse;
import io.arimadb.rpc.proto.EstimatePageMessage;
import io.arimadb.rpc.proto.EstimateQueryMessage;
import io.arimadb.rpc.proto.EstimateTaskMessage;
import io.arimadb.rpc.proto.RowRangeMessage;
import java.util.Optional;

/** Converts between the messages of {@code estimates.proto} and the types that they carry. */
public final class EstimateMessages {
    private EstimateMessages() {}

    public static EstimateQueryMessage toMessage(EstimateQuery query) {
        EstimateQueryMessage.Builder message = EstimateQueryMessage.newBuilder()
                .setKind(query.kind().name())
                .setLevel(query.level())
                .setFirstKey(query.firstKey())
                .setLastKey(query.lastKey())
                .setMaxCount(query.maxCount());
        Optional.ofNullable(query.page()).map(EstimateMessages::toMessage).ifPresent(message::setPage);
        return message.build();
    }

    public static EstimateQuery toQuery(EstimateQueryMessage message) {
        return new EstimateQuery(
                EstimateTask.Kind.valueOf(message.getKind()),
                message.getLevel(),
                message.getFirstKey(),
                message.getLastKey(),
                message.getMaxCount(),
                message.hasPage() ? toRange(message.getPage()) : null);
    }

    public static AnalysisResponse toResponse(EstimatePage page, TimeGrid grid) {
        AnalysisResponse.Builder response = AnalysisResponse.newBuilder();
        response.getResultBuilder()
                .getEstimatesBuilder()
                .setGrid(GridMessages.toMessage(grid))
                .getPageBuilder()
                .addAllKeys(Longs.asList(page.keys()))
                .addAllReadings(Doubles.asList(page.readings()))
                .addAllEstimates(Doubles.asList(page.estimates()))
                .addAllStandardErrors(Doubles.asList(page.standardErrors()))
                .addAllLaterPages(Lists.transform(page.laterPages(), EstimateMessages::toMessage))
                .setSkippedGapCount(page.skippedGapCount());
        return response.build();
    }

    public static EstimatePage toPage(EstimatePageMessage message) {
        return new EstimatePage(
                Longs.toArray(message.getKeysList()),
                Doubles.toArray(message.getReadingsList()),
                Doubles.toArray(message.getEstimatesList()),
                Doubles.toArray(message.getStandardErrorsList()),
                message.getLaterPagesList().stream()
                        .map(EstimateMessages::toRange)
                        .toList(),
                message.getSkippedGapCount());
    }

    static EstimateTaskMessage toMessage(EstimateTask task) {
        return EstimateTaskMessage.newBuilder()
                .setKind(task.kind().name())
                .setFilter(LikelihoodMessages.toMessage(task.filter()))
                .setThreshold(task.threshold())
                .setMissingCount(task.missingCount())
                .setRows(toMessage(task.rows()))
                .setMaxChunkCount(task.maxChunkCount())
                .setMaxTotalCount(task.maxTotalCount())
                .build();
    }

    static EstimateTask toTask(EstimateTaskMessage message) {
        return new EstimateTask(
                EstimateTask.Kind.valueOf(message.getKind()),
                LikelihoodMessages.toTask(message.getFilter()),
                message.getThreshold(),
                message.getMissingCount(),
                toRange(message.getRows()),
                message.getMaxChunkCount(),
                message.getMaxTotalCount());
    }

    private static RowRangeMessage toMessage(RowRange rows) {
        return RowRangeMessage.newBuilder()
                .setFirstRowIndex(rows.firstRowIndex())
                .setEndRowIndex(rows.endRowIndex())
                .build();
    }

    private static RowRange toRange(RowRangeMessage message) {
        return new RowRange(message.getFirstRowIndex(), message.getEndRowIndex());
    }
}
