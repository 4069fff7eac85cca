package io.arimadb.coordinator.catalog;

import static io.arimadb.coordinator.catalog.CatalogFixture.ADMINISTRATOR;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.TableStatement;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.Tombstone;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class DeletionTest {
    /** Work that is quadratic in the number of keys would take hours here. */
    @Example
    void transactionDeletesManyKeys() {
        InMemoryCatalog catalog = new InMemoryCatalog(2);
        CatalogFixture fixture = new CatalogFixture(catalog);
        fixture.createTable(ADMINISTRATOR, "load");
        for (long firstKey = 0; firstKey < 400_000; firstKey += 200) {
            fixture.appendRows("load", firstKey, firstKey + 199);
        }
        TableSnapshot before = catalog.read().getTable("load");

        fixture.commitStatements(
                ADMINISTRATOR,
                LongStream.range(0, 200_000)
                        .mapToObj(index -> TableStatements.deleteRange(before, new KeyRange(2 * index, 2 * index)))
                        .toArray(TableStatement[]::new));

        TableSnapshot after = catalog.read().getTable("load");
        assertThat(after.tombstones().size()).isEqualTo(200_000);
        BlockEntry lastBlock = after.blocksById().lastEntry().getValue();
        assertThat(after.tombstones()
                        .getDeletedKeys(lastBlock.keyRange(), lastBlock.commitOrder())
                        .ranges())
                .hasSize(100);
    }

    /** Replaying a log of release 0.1.0 must retire the same blocks, or its compactions would have other outcomes. */
    @Property(seed = "1", tries = 200)
    void blockIsRetiredExactlyIfOneLaterStatementEnclosesIt(@ForAll long seed) {
        Random random = new Random(seed);
        InMemoryCatalog catalog = new InMemoryCatalog(2);
        CatalogFixture fixture = new CatalogFixture(catalog);
        fixture.createTable(ADMINISTRATOR, "load");
        TableSnapshot empty = catalog.read().getTable("load");
        Map<BlockId, KeyRange> expectedBlocks = new HashMap<>();
        for (int commitIndex = 0; commitIndex < 4; commitIndex++) {
            List<TableStatement> statements = new ArrayList<>();
            for (int index = 0; index < 12; index++) {
                long firstKey = random.nextInt(30);
                KeyRange range = new KeyRange(firstKey, firstKey + random.nextInt(8));
                if (random.nextBoolean()) {
                    WrittenBlock block = fixture.createBlock(range.firstKey(), range.lastKey());
                    expectedBlocks.put(BlockMessages.fromMessage(block.getId()), range);
                    statements.add(TableStatements.appendBlocks(empty, List.of(block)));
                } else {
                    expectedBlocks.values().removeIf(range::encloses);
                    statements.add(TableStatements.deleteRange(empty, range));
                }
            }
            fixture.commitStatements(ADMINISTRATOR, statements.toArray(TableStatement[]::new));

            TableSnapshot table = catalog.read().getTable("load");
            assertThat(table.blocksById().keySet()).containsExactlyInAnyOrderElementsOf(expectedBlocks.keySet());
            assertThat(table.tombstones().asList())
                    .allMatch(tombstone -> table.getBlocks().stream()
                            .anyMatch(block -> tombstone.range().overlaps(block.keyRange())
                                    && tombstone.commitOrder().isAfter(block.commitOrder())));
            List<KeyRange> ranges = Lists.transform(table.tombstones().asList(), Tombstone::range);
            for (int index = 1; index < ranges.size(); index++) {
                assertThat(ranges.get(index).firstKey())
                        .isGreaterThan(ranges.get(index - 1).lastKey());
            }
        }
    }
}
