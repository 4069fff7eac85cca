package io.arimadb.rpc.search;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.arimadb.model.FitOptions;
import io.arimadb.model.Order;
import io.arimadb.model.search.FitResult;
import io.arimadb.model.search.SearchSpec;
import io.arimadb.rpc.proto.ChosenOrders;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.SearchDefinition;
import io.arimadb.rpc.proto.StoredSeriesModel;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a search on one series of a table.
 *
 * @param seriesId a Long or a String
 * @param fits one for each order
 * @param model what forecasts need of the best fit, or if all failed, the error of the first
 */
public record SeriesFits(Object seriesId, List<FitValues> fits, StoredSeriesModel model) {
    /** The column of a table of models that has {@link #encodeState}. */
    public static final String STATE_COLUMN = "model_state";

    /** The rest of a state is a {@link StoredSeriesModel} and its CRC-32C, in Base64. */
    public static final String STATE_PREFIX = "1:";

    private record Fit(
            @Nullable Order order,
            FitOptions options,
            @Nullable FitResult result,
            @Nullable Integer rank,
            @Nullable String error,
            Instant finishedAt)
            implements FitValues {
        @Override
        public Optional<Order> findOrder() {
            return Optional.ofNullable(order);
        }

        @Override
        public FitOptions getFitOptions() {
            return options;
        }

        @Override
        public String formatStatus() {
            return result == null ? "failed" : "complete";
        }
    }

    /** {@code template} has no outcome, and the definition of the whole search. */
    public static SeriesFits of(
            Object seriesId, List<FitOutcome> outcomes, SearchSpec spec, StoredSeriesModel template) {
        ChosenOrders choice = outcomes.getFirst().getChoice();
        List<Order> orders = spec.hasAutomaticOrders()
                ? choice.getOrdersList().stream().map(Order::parse).toList()
                : spec.orders();
        List<@Nullable FitResult> results = new ArrayList<>();
        for (FitOutcome outcome : outcomes) {
            results.add(
                    outcome.getErrorCode().isEmpty()
                            ? StoredFits.toResult(orders.get(results.size()), StoredFits.parseOutcome(outcome))
                            : null);
        }
        int[] ranks = FitResult.computeRanks(results);
        FitOptions options = choice.getHasDrift() ? spec.fitOptions().withIncludeMean(true) : spec.fitOptions();
        Instant finishTime = Instant.now();
        List<FitValues> fits = new ArrayList<>();
        for (int index = 0; index < ranks.length; index++) {
            FitResult result = results.get(index);
            fits.add(new Fit(
                    orders.isEmpty() ? null : orders.get(index),
                    options,
                    result,
                    result == null ? null : ranks[index],
                    result == null ? outcomes.get(index).getErrorMessage() : null,
                    finishTime));
        }
        int modelIndex = Math.max(0, Ints.indexOf(ranks, 1));
        SearchDefinition definition = spec.hasAutomaticOrders()
                ? AutomaticSearch.applyChoice(
                        template.getDefinition(),
                        outcomes.getFirst().hasChoice() ? choice : AutomaticSearch.FAILED_CHOICE)
                : template.getDefinition();
        return new SeriesFits(
                seriesId,
                fits,
                template.toBuilder()
                        .setDefinition(definition.toBuilder()
                                .clearOrders()
                                .addOrders(definition.getOrders(modelIndex))
                                .clearResolvedOnGap()
                                .addResolvedOnGap(definition.getResolvedOnGap(modelIndex)))
                        .setOutcome(outcomes.get(modelIndex).toBuilder().clearChoice())
                        .build());
    }

    /** Returns the index in {@code fits} of the fit of {@code model}. */
    public int getModelIndex() {
        return (int) model.getOutcome().getFitId();
    }

    public String encodeState() {
        byte[] message = model.toByteArray();
        return STATE_PREFIX
                + Base64.getEncoder()
                        .encodeToString(Bytes.concat(
                                message, Hashing.crc32c().hashBytes(message).asBytes()));
    }
}
