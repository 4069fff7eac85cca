package io.arimadb.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.model.selection.OrderSelector;
import io.arimadb.rpc.proto.ChosenOrders;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.SearchDefinition;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How the outcomes of a search with automatic orders change its record. */
class AutomaticSearchTest {
    private static final ChosenOrders CHOICE = ChosenOrders.newBuilder()
            .addOrders("(1,1,0)")
            .addOrders("(0,1,1)")
            .setHasDrift(true)
            .build();
    private static final UserIdentity OWNER = UserIdentity.FIRST_ADMINISTRATOR;

    private final InMemoryCatalog catalog = new InMemoryCatalog(1);
    private final CatalogFixture fixture = new CatalogFixture(catalog);

    @BeforeEach
    void submitSearch() {
        fixture.createTable(OWNER, "load");
        catalog.execute(CatalogCommands.submitSearch(SearchDefinition.newBuilder()
                .setOwner(OWNER.name())
                .setOwnerId(OWNER.id())
                .setTableName("load")
                .setTableId(catalog.read().getTable("load").id())
                .setHasAutomaticOrders(true)
                .addAllOrders(Collections.nCopies(OrderSelector.MAX_ORDER_COUNT, OrderSelector.KEYWORD))
                .addAllResolvedOnGap(Collections.nCopies(OrderSelector.MAX_ORDER_COUNT, "LIKELIHOOD"))
                .build()));
    }

    @Test
    void firstOutcomeFixesTheOrdersAndTheirIdsStayReserved() {
        finishFit(FitOutcome.newBuilder().setFitId(2).setChoice(CHOICE));
        // A driver whose choice has failed.
        finishFit(FitOutcome.newBuilder().setFitId(3).setErrorCode("UNAVAILABLE"));

        Search search = CatalogCodec.decodeState(CatalogCodec.encodeState(catalog.read()))
                .getSearch(1);
        assertThat(search.definition().getOrdersList()).isEqualTo(CHOICE.getOrdersList());
        assertThat(search.definition().getDefaultsMap()).containsEntry("include_mean", "true");
        assertThat(search.getRunningFitIds()).containsExactly(1L);
        assertThat(search.outcomesByFitId().values()).singleElement().matches(outcome -> !outcome.hasChoice());

        finishFit(FitOutcome.newBuilder().setFitId(1));
        assertThat(catalog.read().getPinnedSnapshots()).isEmpty();
        long nextId = fixture.submitSearch(OWNER, "load");
        assertThat(catalog.read().getSearch(nextId).firstFitId()).isEqualTo(13);
    }

    @Test
    void modelOfAnotherChoiceIsStoredAsAFailure() {
        finishFit(FitOutcome.newBuilder().setFitId(1).setChoice(CHOICE));
        finishFit(
                FitOutcome.newBuilder().setFitId(2).setChoice(CHOICE.toBuilder().setOrders(1, "(2,1,0)")));

        assertThat(catalog.read().getSearch(1).outcomesByFitId().values())
                .extracting(FitOutcome::getErrorCode)
                .containsExactly("", "INTERNAL_ERROR");
    }

    @Test
    void cancellationBeforeTheChoiceLeavesOneFailedFit() {
        catalog.execute(CatalogCommands.cancelSearch(OWNER, 1));
        finishFit(FitOutcome.newBuilder().setFitId(2).setChoice(CHOICE));

        Search search = catalog.read().getSearch(1);
        assertThat(search.isFinished()).isTrue();
        assertThat(search.findOrder(1)).isEmpty();
        assertThat(search.outcomesByFitId().values())
                .extracting(FitOutcome::getErrorCode)
                .containsExactly("QUERY_CANCELED");
    }

    private void finishFit(FitOutcome.Builder outcome) {
        catalog.execute(CatalogCommands.finishFits(List.of(outcome.build())));
    }
}
