package io.arimadb.coordinator.catalog;

import static io.arimadb.coordinator.catalog.CatalogFixture.ADMINISTRATOR;
import static io.arimadb.coordinator.catalog.CatalogFixture.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.rpc.proto.SearchDefinition;
import io.arimadb.rpc.proto.TableStatement;
import io.arimadb.storage.KeyRange;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CatalogSizeTest {
    private final InMemoryCatalog catalog = new InMemoryCatalog(1);
    private final CatalogFixture fixture = new CatalogFixture(catalog);
    private final CatalogSize size = new CatalogSize(20_000);

    @Test
    void fullCatalogRefusesTablesAndSearchesUntilTablesAreDropped() {
        CatalogCommand creation = createCommit(TableStatements.createTable("new", CatalogFixture.SCHEMA));
        CatalogCommand submission = CatalogCommands.submitSearch(
                SearchDefinition.newBuilder().addOrders("(1,0,0)").build());
        for (int index = 0; index < 20; index++) {
            fixture.createTable(ADMINISTRATOR, "table" + index);
        }

        assertRefused(
                ErrorCode.LIMIT_EXCEEDED, "the catalog would take", () -> size.checkCommand(catalog.read(), creation));
        assertRefused(ErrorCode.LIMIT_EXCEEDED, "arima_delete", () -> size.checkCommand(catalog.read(), submission));
        for (int index = 0; index < 15; index++) {
            size.checkCommand(
                    catalog.read(),
                    createCommit(TableStatements.dropTable(catalog.read().getTable("table" + index))));
            fixture.dropTable("table" + index);
        }
        size.checkCommand(catalog.read(), creation);
        size.checkCommand(catalog.read(), submission);
    }

    @Test
    void catalogRefusesASearchBeyondAThirdOfTheHeap() {
        int orderCount = (int) (Runtime.getRuntime().maxMemory() / 3 / 4096);
        SearchDefinition search = SearchDefinition.newBuilder()
                .addAllOrders(Collections.nCopies(orderCount, "(1,0,0)"))
                .build();

        assertRefused(
                ErrorCode.LIMIT_EXCEEDED,
                "a third of the coordinator's heap",
                () -> catalog.execute(CatalogCommands.submitSearch(search)));
        assertThat(catalog.read().getSearches()).isEmpty();
    }

    @Test
    void tombstoneListsOfQueuedSearchesCount() {
        CatalogSize largerSize = new CatalogSize(2 << 20);
        CatalogCommand creation = createCommit(TableStatements.createTable("new", CatalogFixture.SCHEMA));
        fixture.createTable(ADMINISTRATOR, "load");
        fixture.appendRows("load", 0, 100_000);
        deleteEvenKeys(0, 10_000);
        largerSize.checkCommand(catalog.read(), creation);

        for (int index = 10_000; index < 10_030; index++) {
            deleteEvenKeys(index, index + 1);
            fixture.submitSearch(ADMINISTRATOR, "load");
        }

        assertRefused(
                ErrorCode.LIMIT_EXCEEDED,
                "its limit is 2 MiB",
                () -> largerSize.checkCommand(catalog.read(), creation));
    }

    private void deleteEvenKeys(long firstIndex, long endIndex) {
        TableSnapshot table = catalog.read().getTable("load");
        fixture.commitStatements(
                ADMINISTRATOR,
                LongStream.range(firstIndex, endIndex)
                        .mapToObj(index -> TableStatements.deleteRange(table, new KeyRange(2 * index, 2 * index)))
                        .toArray(TableStatement[]::new));
    }

    private static CatalogCommand createCommit(TableStatement statement) {
        return CatalogCommands.commitTransaction(1, ADMINISTRATOR, List.of(statement));
    }
}
