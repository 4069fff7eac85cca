package io.arimadb.coordinator.catalog;

import static io.arimadb.coordinator.catalog.CatalogFixture.ADMINISTRATOR;
import static io.arimadb.coordinator.catalog.CatalogFixture.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.rpc.proto.SearchDefinition;
import io.arimadb.rpc.proto.TableStatement;
import java.util.Collections;
import java.util.List;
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

    private static CatalogCommand createCommit(TableStatement statement) {
        return CatalogCommands.commitTransaction(1, ADMINISTRATOR, List.of(statement));
    }
}
