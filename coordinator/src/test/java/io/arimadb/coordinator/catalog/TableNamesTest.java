package io.arimadb.coordinator.catalog;

import static io.arimadb.coordinator.catalog.CatalogFixture.ADMINISTRATOR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.rpc.proto.CatalogRecord;
import io.arimadb.rpc.proto.StoredView;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void viewWithoutBindingsGetsThemOnlyFromTheThirdVersion(int versionNumber) {
        var versioned = new InMemoryCatalog(2, 1024, new ClusterVersion(versionNumber));
        StoredView inner = StoredView.newBuilder()
                .setName("v")
                .setQuery("SELECT 1 AS a")
                .addColumns(StoredView.Column.newBuilder().setName("a"))
                .build();
        StoredView outer = StoredView.newBuilder()
                .setName("w")
                .setQuery("SELECT DISTINCT * FROM V")
                .build();
        new CatalogFixture(versioned)
                .commitStatements(
                        ADMINISTRATOR,
                        TableStatements.createView(inner, false),
                        TableStatements.createView(outer, false));
        Throwable refusal = catchThrowable(() -> UnboundViews.checkAddedColumns(versioned.read(), "v", List.of("b")));

        new CatalogFixture(versioned).commitStatements(ADMINISTRATOR, TableStatements.createView(inner, true));

        List<StoredView.Relation> relations = CatalogCodec.decodeState(CatalogCodec.encodeState(versioned.read()))
                .findView("w")
                .orElseThrow()
                .getRelationsList();
        if (versionNumber == 2) {
            assertThat(refusal).hasMessageContainingAll("view \"w\"", "cluster version 3");
            assertThat(relations).isEmpty();
        } else {
            assertThat(refusal).isNull();
            assertThat(relations)
                    .containsExactly(StoredView.Relation.newBuilder()
                            .setName("v")
                            .addColumnNames("a")
                            .build());
        }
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
