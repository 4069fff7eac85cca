package io.arimadb.coordinator.fit;

import io.arimadb.coordinator.catalog.Search;
import io.arimadb.coordinator.chunk.SeriesPhase;
import io.arimadb.coordinator.layout.SeriesDescriptor;
import io.arimadb.coordinator.layout.TableSeries;
import io.arimadb.model.FitOptions;
import io.arimadb.model.selection.OrderSelector;
import io.arimadb.rpc.proto.ChosenOrders;
import io.arimadb.rpc.proto.ProgressResponse;
import io.arimadb.rpc.search.SeriesMessages;
import java.util.function.Consumer;

/** The first step of an automatic search on a series of chunks. It is a pure function of the snapshot, so another driver can repeat it. */
final class OrderChoice extends FitExecution {
    private static final String PHASE = "choosing orders";

    private final Search search;

    /** Opens one of a search's series. */
    interface SeriesOpener {
        TableSeries openSeries(SearchRequest request, SeriesDescriptor key, Consumer<SeriesPhase> phaseListener);
    }

    OrderChoice(Search search) {
        this.search = search;
    }

    ChosenOrders chooseOrders(SeriesOpener opener) {
        return chooseOrders(
                opener, SearchDefinitions.toRequest(search.definition()).fitOptions());
    }

    ChosenOrders chooseOrders(SeriesOpener opener, FitOptions options) {
        SearchRequest request = SearchDefinitions.toRequest(search.definition());
        OrderSelector.Source source = (order, action) -> TableSeries.callWithSeries(
                () -> opener.openSeries(request, request.series().resolveFor(order), this::setSeriesPhase),
                series -> action.apply(new OrderSelector.Input(
                        series, series.getPlan(), series.findRegression().orElse(null))));
        return SeriesMessages.toMessage(OrderSelector.chooseOrders(source, options));
    }

    @Override
    void addProgress(ProgressResponse.Builder response, boolean includePasses) {
        SeriesPhase phase = getSeriesPhase();
        ProgressResponse.Fit progress = ProgressResponse.Fit.newBuilder()
                .setPhase(phase == SeriesPhase.Step.FITTING ? PHASE : phase.getDescription())
                .build();
        search.getRunningFitIds().forEach(fitId -> response.putFits(fitId, progress));
    }
}
