package io.arimadb.coordinator.catalog;

import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.SearchDefinition;
import java.util.List;
import java.util.stream.LongStream;
import org.pcollections.PSortedMap;

/**
 * A stored order search. Its fits have consecutive ids from {@code firstFitId}, one per order. A fit is running until
 * it has an outcome, and an outcome never changes.
 */
public record Search(
        long id,
        long firstFitId,
        SearchDefinition definition,
        long snapshotVersion,
        long submittedMicros,
        PSortedMap<Long, FitOutcome> outcomesByFitId) {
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

    Search withOutcome(FitOutcome outcome) {
        return new Search(
                id,
                firstFitId,
                definition,
                snapshotVersion,
                submittedMicros,
                outcomesByFitId.plus(outcome.getFitId(), outcome));
    }
}
