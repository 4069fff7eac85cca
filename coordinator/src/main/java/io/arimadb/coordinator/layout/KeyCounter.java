package io.arimadb.coordinator.layout;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.chunk.BlockLayout;
import io.arimadb.coordinator.chunk.BlockSources;
import io.arimadb.coordinator.chunk.ChunkCluster;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.chunk.ChunkMessages;
import io.arimadb.rpc.proto.BlockRun;
import io.arimadb.rpc.proto.BlockSource;
import io.arimadb.rpc.proto.CountKeysRequest;
import io.arimadb.rpc.proto.CountKeysResponse;
import io.arimadb.rpc.proto.KeyGrid;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.KeySet;
import io.arimadb.storage.SeriesKeys;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Counts the visible rows of a snapshot in key intervals, on the workers that hold its blocks. Nothing is cached. */
public record KeyCounter(ChunkCluster cluster, TableSnapshot snapshot, String queueKey) {
    private static final Duration MINIMUM_HEDGE_DELAY = Duration.ofMillis(400);
    private static final Duration HEDGE_DELAY_PER_PAGE = Duration.ofNanos(80_000);
    private static final int PAGES_PER_BLOCK = 1024;

    /** The last replica that is tried may be stalled. After its timeout, a retry finds those that have returned. */
    private static final Duration TIMEOUT_PER_HEDGE_SECOND = Duration.ofSeconds(30);

    /** Returns the total of some intervals of a {@link ChunkPlanner}, which are ascending and have widths that are powers of two. */
    public long countRows(List<KeyRange> intervals) {
        List<KeyGrid> grids = new ArrayList<>();
        for (KeyRange interval : intervals) {
            int widthLog2 = Long.SIZE - Long.numberOfLeadingZeros(interval.lastKey() - interval.firstKey());
            grids.add(KeyGrid.newBuilder()
                    .setFirstKey(interval.firstKey())
                    .setWidthLog2(Math.min(widthLog2, Long.SIZE - 1))
                    .setIntervalCount(widthLog2 == Long.SIZE ? 2 : 1)
                    .build());
        }
        checkArgument(
                new KeyRangeSet(ChunkMessages.listIntervals(grids)).equals(new KeyRangeSet(intervals)),
                "the widths of intervals %s are not all powers of two",
                intervals);
        return Arrays.stream(countKeys(grids)).sum();
    }

    /** Returns one count for each interval of each grid. */
    long[] countKeys(List<KeyGrid> grids) {
        List<KeyRange> intervals = ChunkMessages.listIntervals(grids);
        long[] rowCounts = new long[intervals.size()];
        List<BlockId> countedIds = new ArrayList<>();
        // The manifest has the count of a clustered block without later deletions.
        for (BlockEntry block : snapshot.getBlocks()) {
            int index = KeyRange.findStartIndex(intervals, block.keyRange());
            if (index < intervals.size()
                    && intervals.get(index).encloses(block.keyRange())
                    && !snapshot.tombstones().deletesAny(block.keyRange(), block.commitOrder())) {
                rowCounts[index] += block.rowCount();
                countedIds.add(block.id());
            }
        }
        TableSnapshot uncounted =
                snapshot.withManifest(snapshot.blocksById().minusAll(countedIds), snapshot.tombstones());
        addRowCounts(
                uncounted,
                new KeyRangeSet(intervals),
                CountKeysRequest.newBuilder().addAllGrids(grids).build(),
                rowCounts);
        return rowCounts;
    }

    /** Returns one count for each of {@code corners}, whose rectangles lie in {@code keys}. See {@link SeriesKeys#listCorners}. */
    long[] countRectangles(SeriesKeys keys, List<KeyRange> corners) {
        long[] rowCounts = new long[corners.size()];
        CountKeysRequest template = CountKeysRequest.newBuilder()
                .setCornerCodec(BlockMessages.toMessage(keys.codec()))
                .addAllCorners(Lists.transform(corners, BlockMessages::toMessage))
                .build();
        addRowCounts(snapshot, keys, template, rowCounts);
        return rowCounts;
    }

    private void addRowCounts(TableSnapshot table, KeySet keys, CountKeysRequest template, long[] rowCounts) {
        List<BlockSources.Selection> selections = new BlockSources(
                        cluster, BlockLayout.of(table, cluster.catalog().getLocalState()), keys, cluster.getWorkers())
                .splitBetweenReplicas();
        List<CountKeysResponse> responses = cluster.getScheduler().mapConcurrently(selections, selection -> {
            BlockSource source = selection.sources().getFirst();
            CountKeysRequest request = template.toBuilder()
                    .setQueueKey(queueKey)
                    .addAllBlocks(source.getBlocksList())
                    .setTombstones(selection.tombstones())
                    .build();
            long pageCount = Math.min(rowCounts.length, PAGES_PER_BLOCK)
                    * source.getBlocksList().stream()
                            .mapToLong(BlockRun::getSequencesCount)
                            .sum();
            Duration hedgeDelay = MINIMUM_HEDGE_DELAY.plus(HEDGE_DELAY_PER_PAGE.multipliedBy(pageCount));
            Duration timeout = TIMEOUT_PER_HEDGE_SECOND.multipliedBy(1 + hedgeDelay.toSeconds());
            return cluster.client()
                    .callAny(
                            source.getWorkerIdsList(),
                            hedgeDelay,
                            stub -> stub.withDeadlineAfter(timeout).countKeys(request));
        });
        for (CountKeysResponse response : responses) {
            for (int i = 0; i < rowCounts.length; i++) {
                rowCounts[i] += response.getRowCounts(i);
            }
        }
    }
}
