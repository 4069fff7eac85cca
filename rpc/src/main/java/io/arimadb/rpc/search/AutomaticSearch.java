package io.arimadb.rpc.search;

import io.arimadb.model.selection.OrderSelector;
import io.arimadb.rpc.proto.ChosenOrders;
import io.arimadb.rpc.proto.FitOutcome;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/** A search on a short series whose orders the task chooses. */
public final class AutomaticSearch {
    private AutomaticSearch() {}

    /** Returns the outcomes of {@code fitter}, each with the choice. If the rows allow no choice, returns one failure without it. */
    public static List<FitOutcome> run(
            Supplier<OrderSelector.Choice> chooser, Function<OrderSelector.Choice, List<FitOutcome>> fitter) {
        OrderSelector.Choice choice;
        try {
            choice = chooser.get();
        } catch (RuntimeException e) {
            return List.of(
                    new FitRecorder(0, OrderSelector.PLAIN_ORDER).createFailure(TaskResources.checkFinalFailure(e)));
        }
        ChosenOrders message = SeriesMessages.toMessage(choice);
        return fitter.apply(choice).stream()
                .map(outcome -> outcome.toBuilder().setChoice(message).build())
                .toList();
    }
}
