package io.arimadb.coordinator.catalog;

import io.arimadb.common.ErrorCode;
import io.arimadb.model.Order;
import io.arimadb.model.selection.OrderSelector;
import io.arimadb.rpc.proto.ChosenOrders;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.SearchDefinition;
import io.arimadb.rpc.search.AutomaticSearch;
import java.util.List;
import java.util.Optional;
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

    /** Returns nothing unless the search {@linkplain #hasOrders has orders}. */
    public Optional<Order> findOrder(long fitId) {
        return hasOrders() ? Optional.of(Order.parse(getOrder(fitId))) : Optional.empty();
    }

    public boolean isFinished() {
        return outcomesByFitId.size() == getFitCount();
    }

    boolean hasFinishedBefore(long timeMicros) {
        return submittedMicros < timeMicros
                && isFinished()
                && outcomesByFitId.values().stream().allMatch(outcome -> outcome.getFinishedMicros() < timeMicros);
    }

    Search withDefinition(SearchDefinition newDefinition) {
        return new Search(
                id, firstFitId, newDefinition, snapshotVersion, submittedMicros, outcomesByFitId, regressorTable);
    }

    /** Returns false while the orders of an automatic search are not chosen. Its fits then reserve the ids of the most that it can have. */
    public boolean hasOrders() {
        return !definition.getOrdersList().contains(OrderSelector.KEYWORD);
    }

    /** Returns this automatic search with one fit for each order of {@code choice}. It must have no outcome. */
    public Search withChoice(ChosenOrders choice) {
        return withDefinition(AutomaticSearch.applyChoice(definition, choice));
    }

    /** The first outcome of an automatic search fixes its orders. One without a choice is a failure, and becomes the search's only fit. */
    Search withOutcome(FitOutcome outcome) {
        if (!outcome.hasChoice()) {
            return hasOrders()
                    ? addOutcome(outcome)
                    : withChoice(AutomaticSearch.FAILED_CHOICE)
                            .addOutcome(outcome.toBuilder().setFitId(firstFitId).build());
        }
        ChosenOrders choice = outcome.getChoice();
        Search resolved = hasOrders() ? this : withChoice(choice);
        FitOutcome.Builder stored = outcome.toBuilder().clearChoice();
        if (!resolved.definition.getOrdersList().equals(choice.getOrdersList())
                || resolved.definition.containsDefaults(AutomaticSearch.INCLUDE_MEAN_OPTION) != choice.getHasDrift()) {
            stored.clearResult()
                    .setErrorCode(ErrorCode.INTERNAL_ERROR.name())
                    .setErrorMessage(
                            "two drivers chose different orders for search_id %d; submit it again".formatted(id));
        }
        return resolved.addOutcome(stored.build());
    }

    private Search addOutcome(FitOutcome outcome) {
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
