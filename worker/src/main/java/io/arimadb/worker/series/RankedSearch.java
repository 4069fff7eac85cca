package io.arimadb.worker.series;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import io.arimadb.model.FitListener;
import io.arimadb.model.Order;
import io.arimadb.model.search.FitResult;
import io.arimadb.model.search.OrderFitter;
import io.arimadb.model.search.ShortSearch;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.search.FitRecorder;
import io.arimadb.rpc.search.StoredFits;
import io.arimadb.rpc.search.TaskResources;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A search on one thread in which only the best fit gets the state from which forecasts start. */
final class RankedSearch {
    private final List<Order> orders;
    private final List<@Nullable FitResult> results;
    private final FitOutcome[] outcomes;
    private final Map<Integer, Supplier<FitResult>> completions = new HashMap<>();

    private RankedSearch(List<Order> orders) {
        this.orders = orders;
        results = new ArrayList<>(Collections.nCopies(orders.size(), null));
        outcomes = new FitOutcome[orders.size()];
    }

    /** Returns an outcome for each order. If the best fit cannot be completed, it fails, and the next one is the best. */
    static List<FitOutcome> run(ShortSearch search, List<Order> orders) {
        RankedSearch ranked = new RankedSearch(orders);
        for (int index = 0; index < orders.size(); index++) {
            ranked.estimateOrder(search, index);
        }
        ranked.completeBestFit();
        return List.of(ranked.outcomes);
    }

    private void estimateOrder(ShortSearch search, int index) {
        try {
            OrderFitter.Estimate estimate = search.estimateOrder(index, FitListener.NONE);
            completions.put(index, estimate.completion());
            results.set(index, estimate.result());
            outcomes[index] = createRecorder(index)
                    .createOutcome(StoredFits.toMessage(estimate.result()).toBuilder()
                            .clearLastValues()
                            .clearLastResiduals()
                            .build());
        } catch (RuntimeException e) {
            recordFailure(index, e);
        }
    }

    private void completeBestFit() {
        for (int index; (index = Ints.indexOf(FitResult.computeRanks(results), 1)) >= 0; ) {
            try {
                outcomes[index] = createRecorder(index)
                        .createOutcome(StoredFits.toMessage(
                                requireNonNull(completions.get(index)).get()));
                return;
            } catch (RuntimeException e) {
                recordFailure(index, e);
            }
        }
    }

    private void recordFailure(int index, RuntimeException cause) {
        results.set(index, null);
        outcomes[index] = createRecorder(index).createFailure(TaskResources.checkFinalFailure(cause));
    }

    private FitRecorder createRecorder(int index) {
        return new FitRecorder(index, orders.get(index));
    }
}
