package io.arimadb.rpc.search;

import io.arimadb.model.selection.OrderSelector;
import io.arimadb.rpc.proto.ChosenOrders;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.SearchDefinition;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;

/** A search on a short series whose orders the task chooses. */
public final class AutomaticSearch {
    /** The option whose default the choice of automatic orders can set. */
    public static final String INCLUDE_MEAN_OPTION = "include_mean";

    /** Stands for the orders of a search whose choice has failed. */
    public static final ChosenOrders FAILED_CHOICE =
            ChosenOrders.newBuilder().addOrders(OrderSelector.KEYWORD).build();

    private AutomaticSearch() {}

    /** Returns {@code definition}, whose orders are automatic, with those of {@code choice}. */
    public static SearchDefinition applyChoice(SearchDefinition definition, ChosenOrders choice) {
        return definition.toBuilder()
                .clearOrders()
                .addAllOrders(choice.getOrdersList())
                .clearResolvedOnGap()
                .addAllResolvedOnGap(definition.getResolvedOnGapList().subList(0, choice.getOrdersCount()))
                .putAllDefaults(choice.getHasDrift() ? Map.of(INCLUDE_MEAN_OPTION, "true") : Map.of())
                .build();
    }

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
