package io.arimadb.coordinator.catalog;

import static io.arimadb.coordinator.catalog.CatalogFixture.ADMINISTRATOR;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.rpc.proto.TableStatement;
import io.arimadb.storage.KeyRangeSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SupersededDeletesTest {
    private final InMemoryCatalog catalog = new InMemoryCatalog(1);
    private final CatalogFixture fixture = new CatalogFixture(catalog);

    @BeforeEach
    void createTables() {
        for (String name : List.of("first", "second")) {
            fixture.createTable(ADMINISTRATOR, name);
            fixture.appendRows(name, 0, 20);
            fixture.appendRows(name, 4, 5);
        }
    }

    @Test
    void findsTheDeletesThatALaterOneOfTheirTableEncloses() {
        List<TableStatement> statements = List.of(
                deleteKeys("first", 1, 3),
                deleteKeys("first", 2, 4),
                deleteKeys("first", 1, 9),
                deleteKeys("first", 2, 4),
                deleteKeys("first", 1, 9, 10),
                deleteKeys("second", 1, 3, 9, 10));

        assertThat(SupersededDeletes.findIndexes(statements).stream()).containsExactly(1, 2);
    }

    @Test
    void nameCanBelongToAnotherTableAfterARename() {
        TableStatement delete = deleteKeys("first", 1, 3);

        assertThat(
                        SupersededDeletes.findIndexes(
                                List.of(delete, TableStatements.renameTable(getTable("first"), "third"), delete))
                                .stream())
                .isEmpty();
    }

    @Test
    void previewHasTheBlocksAndTombstonesOfTheCommit() {
        Random random = new Random(1);
        List<TableStatement> statements = new ArrayList<>();
        for (int index = 0; index < 200; index++) {
            statements.add(deleteKeys(
                    random.nextBoolean() ? "first" : "second",
                    random.longs(3, 0, 8).toArray()));
        }
        assertThat(SupersededDeletes.findIndexes(statements).stream()).isNotEmpty();

        CatalogState preview = catalog.read().previewStatements(ADMINISTRATOR, statements);
        fixture.commitStatements(ADMINISTRATOR, statements.toArray(TableStatement[]::new));

        for (TableSnapshot table : catalog.read().getTables()) {
            assertThat(preview.getTable(table.name()).blocksById()).isEqualTo(table.blocksById());
            assertThat(preview.getTable(table.name()).tombstones()).isEqualTo(table.tombstones());
        }
    }

    private TableStatement deleteKeys(String tableName, long... keys) {
        return TableStatements.deleteRanges(getTable(tableName), KeyRangeSet.ofKeys(LongStream.of(keys)));
    }

    private TableSnapshot getTable(String name) {
        return catalog.read().getTable(name);
    }
}
