package io.arimadb.coordinator.catalog;

import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.SearchDefinition;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;

/**
 * A stored order search. Its fits have consecutive ids from {@code firstFitId}, one per order. A fit is running until
 * it has an outcome, and an outcome never changes.
 *
 * @param regressorTable pinned at the submission like the source table; null without one, and once all fits have an outcome
 */
public record Search(
        long id,
        long firstFitId,
        SearchDefinition definition,
        long snapshotVersion,
        long submittedMicros,
        PSortedMap<Long, FitOutcome> outcomesByFitId,
        @Nullable TableSnapshot regressorTable) {
    /** The option of a search that names a second table to pin. */
    public static final String REGRESSOR_TABLE_OPTION = "regressor_table";

    public Search(
            long id,
            long firstFitId,
            SearchDefinition definition,
            long snapshotVersion,
            long submittedMicros,
            PSortedMap<Long, FitOutcome> outcomesByFitId) {
        this(id, firstFitId, definition, snapshotVersion, submittedMicros, outcomesByFitId, null);
    }

    public int getFitCount() {
        return definition.getOrdersCount();
    }

    public LongStream getFitIds() {
        return LongStream.range(firstFitId, firstFitId + getFitCount());
    }

    public List<Long> getRunningFitIds() {
        return getFitIds()
                .filter(fitId -> !outcomesByFitId.containsKey(fitId))
                .boxed()
                .toList();
    }

    public String getOrder(long fitId) {
        return definition.getOrders(Math.toIntExact(fitId - firstFitId));
    }

    public boolean isFinished() {
        return outcomesByFitId.size() == getFitCount();
    }

    boolean hasFinishedBefore(long timeMicros) {
        return submittedMicros < timeMicros
                && isFinished()
                && outcomesByFitId.values().stream().allMatch(outcome -> outcome.getFinishedMicros() < timeMicros);
    }

    Search withTable(TableSnapshot table) {
        return new Search(
                id,
                firstFitId,
                definition.toBuilder()
                        .setTableName(table.name())
                        .setTableId(table.id())
                        .build(),
                snapshotVersion,
                submittedMicros,
                outcomesByFitId,
                regressorTable);
    }

    Search withOutcome(FitOutcome outcome) {
        PSortedMap<Long, FitOutcome> outcomes = outcomesByFitId.plus(outcome.getFitId(), outcome);
        return new Search(
                id,
                firstFitId,
                definition,
                snapshotVersion,
                submittedMicros,
                outcomes,
                outcomes.size() == getFitCount() ? null : regressorTable);
    }
}
