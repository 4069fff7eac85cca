package io.arimadb.coordinator.catalog;

import static io.arimadb.coordinator.catalog.CatalogFixture.ADMINISTRATOR;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.rpc.proto.CatalogRecord;
import io.arimadb.rpc.proto.StoredView;
import java.util.List;
import org.junit.jupiter.api.Test;

class TableNamesTest {
    private final InMemoryCatalog catalog = new InMemoryCatalog(2);
    private final CatalogFixture fixture = new CatalogFixture(catalog);

    @Test
    void snapshotKeepsViewsAndATableThatWasRenamedDuringASearch() {
        fixture.createTable(ADMINISTRATOR, "load");
        fixture.appendRows("load", 0, 9);
        long searchId = fixture.submitSearch(ADMINISTRATOR, "load");
        fixture.commitStatements(
                ADMINISTRATOR,
                TableStatements.renameTable(catalog.read().getTable("load"), "archive"),
                TableStatements.createView(
                        StoredView.newBuilder()
                                .setName("load")
                                .setQuery("TABLE archive")
                                .build(),
                        false));

        CatalogState decoded = CatalogCodec.decodeState(CatalogCodec.encodeState(catalog.read()));

        assertThat(decoded.getTables()).extracting(TableSnapshot::name).containsExactly("archive");
        assertThat(decoded.getViews()).extracting(StoredView::getQuery).containsExactly("TABLE archive");
        assertThat(decoded.getSearch(searchId).definition().getTableName()).isEqualTo("archive");
        assertThat(decoded.getPinnedSnapshots()).isEqualTo(catalog.read().getPinnedSnapshots());
    }

    @Test
    void restartOfACoordinatorDropsOnlyItsTemporaryTables() {
        String ownName = new TemporaryNames(catalog.getCoordinatorId(), 5).addPrefix("t");
        String otherName = new TemporaryNames(catalog.getCoordinatorId() + 1, 5).addPrefix("t");
        List.of(ownName, otherName, "t").forEach(name -> fixture.createTable(ADMINISTRATOR, name));
        fixture.appendRows(ownName, 0, 9);
        CatalogState previous = catalog.read();
        StateBuilder next = new StateBuilder(previous);

        var _ = CommandExecutor.executeCommand(
                previous,
                next,
                CatalogRecord.newBuilder()
                        .setCoordinatorId(catalog.getCoordinatorId())
                        .setCommand(CatalogCommand.newBuilder()
                                .setStartSession(CatalogCommand.StartSession.getDefaultInstance()))
                        .build());

        CatalogState restarted = new CatalogState(next);
        assertThat(restarted.getTables()).extracting(TableSnapshot::name).containsExactly(otherName, "t");
        assertThat(restarted.getReleasableBlocks())
                .containsExactlyElementsOf(
                        previous.getTable(ownName).blocksById().keySet());
    }
}
