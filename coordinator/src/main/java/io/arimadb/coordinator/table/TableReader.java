package io.arimadb.coordinator.table;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.TombstoneSelector;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.BlockServiceGrpc;
import io.arimadb.rpc.proto.ScanBlockRequest;
import io.arimadb.rpc.proto.ScanBlockResponse;
import io.arimadb.rpc.proto.TombstonesMessage;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnFilter;
import io.arimadb.storage.CommitOrder;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.TimeRange;
import io.arimadb.storage.Tombstone;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;

/** Reads some keys of a snapshot's blocks. Thread-safe. */
final class TableReader {
    /** Fewer tombstones cost less to send than the call that finds them missing. */
    private static final int MIN_CACHED_TOMBSTONE_COUNT = 256;

    private final TableSnapshot table;
    private final KeyRangeSet keys;
    private final KeyRange range;
    private final List<ColumnFilter> filters;
    private final BlockClient client;
    private final Function<BlockId, List<Integer>> replicaFinder;
    private final Supplier<CatalogState> latestState;
    /** The table, with the keys that are not to be read deleted from every block. */
    private final TableSnapshot masked;

    private final TombstoneSelector tombstones;

    /** Names the shared message of {@link #tombstones} in the workers' caches. */
    private final Supplier<String> tombstonesId =
            Suppliers.memoize(() -> UUID.randomUUID().toString());

    TableReader(
            TableSnapshot table,
            KeyRangeSet keys,
            BlockClient client,
            Function<BlockId, List<Integer>> replicaFinder,
            Supplier<CatalogState> latestState) {
        this(table, keys, List.of(), client, replicaFinder, latestState);
    }

    /**
     * Creates a reader of {@code keys}, which must not be empty.
     *
     * @param filters those that the caller applies to the rows. The reader omits the blocks whose times cannot pass them
     * @param replicaFinder returns a block's current replicas, which repair may change during the read
     * @param latestState returns a state that includes every commit before the call
     */
    TableReader(
            TableSnapshot table,
            KeyRangeSet keys,
            List<ColumnFilter> filters,
            BlockClient client,
            Function<BlockId, List<Integer>> replicaFinder,
            Supplier<CatalogState> latestState) {
        this.filters = filters;
        this.latestState = latestState;
        this.table = table;
        this.keys = keys;
        this.range = keys.ranges().getFirst().span(keys.ranges().getLast());
        this.client = client;
        this.replicaFinder = replicaFinder;
        masked = table.withManifest(
                table.blocksById(),
                table.tombstones()
                        .select(keys, CommitOrder.FIRST)
                        .plus(Lists.transform(keys.subtractFrom(range), gap -> new Tombstone(gap, CommitOrder.LAST))));
        tombstones = new TombstoneSelector(masked, KeyRangeSet.of(range));
    }

    TableSnapshot getTable() {
        return table;
    }

    /** Returns the smallest range that encloses the keys. */
    KeyRange getRange() {
        return range;
    }

    /** Returns a reader of the keys in {@code subrange}, which must have one. */
    TableReader selectRange(KeyRange subrange) {
        return new TableReader(
                table, new KeyRangeSet(keys.intersect(subrange)), filters, client, replicaFinder, latestState);
    }

    ClusterVersion getClusterVersion() {
        return latestState.get().getClusterVersion();
    }

    BlockClient getClient() {
        return client;
    }

    List<Integer> getReplicas(BlockEntry block) {
        return replicaFinder.apply(block.id());
    }

    /** Returns the number of ranges that are deleted or not to be read. */
    int getHiddenRangeCount() {
        return masked.tombstones().size();
    }

    /** Returns the blocks that can hold a visible row, in commit order and then by key. A lost block thus stops no read once deleted. */
    List<BlockEntry> listBlocks() {
        return table.getBlocks().stream()
                .filter(table.createBlockFilter(keys))
                .filter(this::canPassFilters)
                .filter(block -> !masked.tombstones().deletesAll(clipRange(block), block.commitOrder()))
                .sorted(Comparator.comparing(BlockEntry::commitOrder)
                        .thenComparingLong(block -> block.keyRange().firstKey()))
                .toList();
    }

    /** Returns whether every row of {@code block} is read. */
    boolean readsAllRows(BlockEntry block) {
        return keys.encloses(block.keyRange())
                && !masked.tombstones().deletesAny(block.keyRange(), block.commitOrder());
    }

    /** Returns what hides, within {@link #getRange}, the rows of {@code blocks} that are deleted or not to be read. */
    TombstonesMessage selectTombstones(List<BlockEntry> blocks) {
        return tombstones.selectTombstones(blocks);
    }

    /** Returns at least what hides the rows of {@code block} that have the given {@code sortedKeys}. Far fewer keys than tombstones get only their own. */
    TombstonesMessage selectTombstones(BlockEntry block, long[] sortedKeys) {
        return masked.tombstones().estimateCount(block.keyRange(), block.commitOrder())
                        > MIN_CACHED_TOMBSTONE_COUNT + 4L * sortedKeys.length
                ? BlockMessages.toMessage(
                        masked.tombstones().select(KeyRangeSet.ofKeys(Arrays.stream(sortedKeys)), block.commitOrder()))
                : selectTombstones(List.of(block));
    }

    /** Runs {@code request} on {@code block}. A long message of tombstones that blocks share goes to each worker once. */
    ScanBlockResponse scanBlock(BlockEntry block, ScanBlockRequest request) {
        if (request.getTombstones().getVersionsCount() < MIN_CACHED_TOMBSTONE_COUNT
                || !tombstones.needsSharedMessage(block)) {
            return readBlock(block, stub -> stub.scanBlock(request));
        }
        ScanBlockRequest named =
                request.toBuilder().setTombstonesId(tombstonesId.get()).build();
        return readBlock(block, stub -> {
            ScanBlockResponse response =
                    stub.scanBlock(named.toBuilder().clearTombstones().build());
            return response.getFoundTombstones() ? response : stub.scanBlock(named);
        });
    }

    /** A failure names the block's times, which its owner needs in order to delete and reload a lost range. */
    <T> T readBlock(BlockEntry block, Function<BlockServiceGrpc.BlockServiceBlockingStub, T> method) {
        try {
            return client.retryWhileUnavailable(() -> client.readReplica(getReplicas(block), method));
        } catch (ArimadbException e) {
            if (!e.isRetryable()) {
                throw e;
            }
            checkNotReleased(List.of(block));
            String rows = describeRows(block.decodeTimes(table.schema().getKeyCodec()));
            throw new ArimadbException(e.getCode(), "cannot read %s: %s".formatted(rows, e.getMessage()), e);
        }
    }

    /** Returns a phrase for an error message that names the table and, unless it is a lookup table, {@code times}. */
    String describeRows(TimeRange times) {
        String rows = "rows of table \"%s\"".formatted(table.name());
        Column time = table.schema().getTimeColumn();
        return !table.schema().hasTimeColumn()
                ? rows
                : "%s with %s between '%s' and '%s'"
                        .formatted(
                                rows,
                                time.name(),
                                time.type().formatKey(times.firstTime()),
                                time.type().formatKey(times.lastTime()));
    }

    /**
     * Tells blocks that garbage collection has taken from an unpinned snapshot from lost ones. Call it after they were found
     * missing: a release is committed before any file is deleted.
     */
    void checkNotReleased(Collection<BlockEntry> missingBlocks) {
        CatalogState state = latestState.get();
        if (missingBlocks.stream().map(BlockEntry::id).anyMatch(state::isGarbage)) {
            throw new ArimadbException(
                    ErrorCode.SERIALIZATION_FAILURE,
                    "the snapshot of table \"%s\" expired while this coordinator was paused or unreachable; retry the transaction"
                            .formatted(table.name()));
        }
    }

    private boolean canPassFilters(BlockEntry block) {
        return !block.hasTimes()
                || filters.stream()
                        .filter(filter -> filter.columnIndex() == table.schema().timeColumnIndex())
                        .allMatch(filter -> filter.overlapsRanks(
                                block.times().firstTime(), block.times().lastTime()));
    }

    private KeyRange clipRange(BlockEntry block) {
        return block.keyRange().intersect(range).orElseThrow();
    }
}
