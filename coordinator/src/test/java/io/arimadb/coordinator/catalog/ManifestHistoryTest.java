package io.arimadb.coordinator.catalog;

import static io.arimadb.coordinator.catalog.CatalogFixture.ADMINISTRATOR;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.rpc.proto.StoredCatalog;
import io.arimadb.rpc.proto.TableStatement;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Runs random transactions, overlapping compactions and searches, and compares each snapshot with a plain set of rows. */
class ManifestHistoryTest {
    @Property(seed = "1", tries = 300)
    void snapshotsShowExactlyTheCommittedRows(@ForAll long seed) {
        History history = new History(new Random(seed));
        for (int step = 0; step < 60; step++) {
            history.runStep();
            history.checkState(history.catalog.read());
        }
        StoredCatalog stored = CatalogCodec.encodeState(history.catalog.read());
        CatalogState restored = CatalogCodec.decodeState(stored);
        history.checkState(restored);
        assertThat(restored).usingRecursiveComparison().usingOverriddenEquals().isEqualTo(history.catalog.read());
    }

    private record Row(long key, long id) {}

    private static final class History {
        private final InMemoryCatalog catalog = new InMemoryCatalog(2);
        private final CatalogFixture fixture = new CatalogFixture(catalog);
        private final Map<BlockId, List<Row>> rowsByBlock = new HashMap<>();
        private final Set<Row> expectedRows = new HashSet<>();
        private final Map<Long, Set<Row>> expectedRowsBySearch = new HashMap<>();
        private final List<TableSnapshot> snapshots = new ArrayList<>();
        private final Random random;

        /** False for the compactions of format versions 1 and 2. */
        private final boolean usesCompactionTransactions;

        private final List<CatalogCommand> compactionCommits = new ArrayList<>();

        History(Random random) {
            this.random = random;
            usesCompactionTransactions = random.nextBoolean();
            fixture.createTable(ADMINISTRATOR, "load");
            catalog.execute(CatalogCommands.registerWorker(new NodeAddress("worker", 1), "disk"));
        }

        void runStep() {
            TableSnapshot table = catalog.read().getTable("load");
            snapshots.addFirst(table);
            switch (random.nextInt(8)) {
                case 0 ->
                    expectedRowsBySearch.put(fixture.submitSearch(ADMINISTRATOR, "load"), Set.copyOf(expectedRows));
                case 1 -> releaseBlocks();
                case 2, 3 -> {
                    if (usesCompactionTransactions) {
                        advanceCompaction();
                    } else {
                        compactBlocks(snapshots.get(random.nextInt(Math.min(4, snapshots.size()))));
                    }
                }
                default ->
                    fixture.commitStatements(
                            ADMINISTRATOR,
                            Stream.generate(() -> createStatement(table))
                                    .limit(random.nextInt(1, 4))
                                    .toArray(TableStatement[]::new));
            }
        }

        void checkState(CatalogState state) {
            TableSnapshot table = state.getTable("load");
            checkRows(state, table, expectedRows);
            state.getPinnedSnapshots().forEach((searchId, pinned) -> {
                checkRows(state, pinned, expectedRowsBySearch.get(searchId));
                KeyRangeSet changedKeys = table.getRangesChangedSince(pinned.version());
                KeyRangeSet changedRowKeys = table.getRowRangesChangedSince(pinned.version());
                assertThat(Sets.symmetricDifference(expectedRows, expectedRowsBySearch.get(searchId)))
                        .allMatch(row -> changedKeys.contains(row.key()))
                        .allMatch(row -> changedRowKeys.contains(row.key()));
            });
        }

        private void checkRows(CatalogState state, TableSnapshot table, Set<Row> expected) {
            assertThat(HashMultiset.create(readRows(table, table.getBlocks())))
                    .isEqualTo(HashMultiset.create(expected));
            assertThat(table.blocksById().keySet()).noneMatch(state::isGarbage);
        }

        private void releaseBlocks() {
            if (catalog.read().getPinnedSnapshots().size() > 2) {
                catalog.execute(CatalogCommands.cancelSearch(
                        ADMINISTRATOR, catalog.read().getPinnedSnapshots().firstKey()));
            }
            catalog.execute(CatalogCommands.releaseBlocks(rowsByBlock.keySet()));
        }

        private TableStatement createStatement(TableSnapshot table) {
            long firstKey = random.nextInt(40);
            KeyRange range = new KeyRange(firstKey, firstKey + random.nextInt(12));
            if (random.nextBoolean()) {
                expectedRows.removeIf(row -> range.contains(row.key()));
                return TableStatements.deleteRange(table, range);
            }
            List<Row> rows = LongStream.rangeClosed(firstKey, range.lastKey())
                    .mapToObj(key -> new Row(key, random.nextLong()))
                    .toList();
            expectedRows.addAll(rows);
            return TableStatements.appendBlocks(table, writeRows(rows));
        }

        private void compactBlocks(TableSnapshot base) {
            try {
                catalog.execute(replaceBlocks(fixture.beginTransaction(), base));
            } catch (ArimadbException e) {
                assertThat(e).hasMessageContaining("removed during its compaction");
            }
        }

        /** Begins a compaction of random blocks or ranges, or commits one that a later one may have closed. */
        private void advanceCompaction() {
            if (compactionCommits.isEmpty() || random.nextInt(4) == 0) {
                long transactionId = catalog.execute(CatalogCommands.beginCompaction(
                        catalog.read().getTable("load").id()));
                TableSnapshot base = catalog.read().getTable("load");
                compactionCommits.add(
                        random.nextBoolean() ? replaceRanges(transactionId, base) : replaceBlocks(transactionId, base));
            } else {
                CatalogCommand commit = compactionCommits.remove(random.nextInt(compactionCommits.size()));
                if (catalog.read().isTransactionOpen(commit.getReplaceBlocks().getTransactionId())) {
                    catalog.execute(commit);
                } else {
                    CatalogFixture.assertRefused(
                            ErrorCode.SERIALIZATION_FAILURE, "no longer open", () -> catalog.execute(commit));
                }
            }
        }

        private CatalogCommand replaceRanges(long transactionId, TableSnapshot base) {
            List<KeyRange> ranges = LongStream.range(0, 7)
                    .filter(_ -> random.nextInt(4) > 0)
                    .mapToObj(index -> new KeyRange(8 * index, 8 * index + 7))
                    .toList();
            List<Row> rows = readRows(base, base.getBlocks());
            return CatalogCommands.replaceRanges(
                    transactionId,
                    base,
                    new KeyRangeSet(ranges),
                    ranges.stream()
                            .flatMap(range ->
                                    writeRows(rows.stream()
                                                    .filter(row -> range.contains(row.key()))
                                                    .toList())
                                            .stream())
                            .toList());
        }

        private CatalogCommand replaceBlocks(long transactionId, TableSnapshot base) {
            List<BlockEntry> inputs =
                    base.getBlocks().stream().filter(_ -> random.nextBoolean()).toList();
            return CatalogCommands.replaceBlocks(
                    transactionId, base, Lists.transform(inputs, BlockEntry::id), writeRows(readRows(base, inputs)));
        }

        private List<WrittenBlock> writeRows(List<Row> rows) {
            if (rows.isEmpty()) {
                return List.of();
            }
            var keys = rows.stream().mapToLong(Row::key).summaryStatistics();
            WrittenBlock block = fixture.createBlock(keys.getMin(), keys.getMax());
            rowsByBlock.put(BlockMessages.fromMessage(block.getId()), rows);
            return List.of(block);
        }

        private List<Row> readRows(TableSnapshot table, Collection<BlockEntry> blocks) {
            return blocks.stream()
                    .flatMap(block -> rowsByBlock.get(block.id()).stream()
                            .filter(row -> !table.tombstones()
                                    .getDeletedKeys(block.keyRange(), block.commitOrder())
                                    .contains(row.key())))
                    .toList();
        }
    }
}
