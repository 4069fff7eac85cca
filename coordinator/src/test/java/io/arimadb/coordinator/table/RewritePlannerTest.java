package io.arimadb.coordinator.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.table.RewritePlanner.Gap;
import io.arimadb.coordinator.table.RewritePlanner.Rewrite;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.CommitOrder;
import io.arimadb.storage.KeyCodec;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.TimeRange;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RewritePlannerTest {
    private static final KeyCodec CODEC = new KeyCodec(1, 21, 24);
    private static final int BLOCK_ROW_COUNT = 1000;

    @Test
    void blocksOfWholeSeriesAreRewrittenWithTheirOwnGapsOnTheirReplicas() {
        List<BlockEntry> blocks = IntStream.range(0, 8)
                .mapToObj(ordinal -> createBlock(
                        ordinal,
                        CODEC.getPartitionKeys(0, ordinal, ordinal).span(CODEC.getPartitionKeys(9, ordinal, ordinal)),
                        new KeyRange(ordinal, ordinal)))
                .toList();
        List<Gap> gaps = LongStream.range(0, 5 * 8)
                .mapToObj(index -> new Gap(CODEC.getPartitionKeys(index / 8, (int) index % 8, (int) index % 8), 100))
                .toList();

        List<Rewrite> rewrites = planRewrites(blocks, gaps);

        assertThat(rewrites)
                .extracting(rewrite -> rewrite.sources().stream()
                        .map(block -> block.id().sequence())
                        .toList())
                .containsExactlyInAnyOrder(List.of(0, 2), List.of(4, 6), List.of(1, 3), List.of(5, 7));
        assertThat(rewrites)
                .allSatisfy(rewrite -> assertThat(rewrite.keys())
                        .hasSize(10)
                        .allMatch(keys -> rewrite.sources().stream()
                                .anyMatch(block -> block.ordinals().contains(CODEC.decodeOrdinal(keys.firstKey())))));
    }

    @Test
    void blockWithTooManyGapsForARequestGetsEachOnce() {
        List<Gap> gaps = LongStream.range(0, 2 * RewritePlanner.MAX_GAP_COUNT + 1)
                .mapToObj(index -> new Gap(new KeyRange(2 * index, 2 * index), 1))
                .toList();
        BlockEntry wide = createBlock(0, new KeyRange(0, 1 << 20), KeyRange.ALL);
        BlockEntry narrow = createBlock(2, new KeyRange(3, 8), KeyRange.ALL);

        List<Rewrite> rewrites = planRewrites(List.of(wide, narrow), gaps);

        assertThat(rewrites).hasSize(4).allMatch(rewrite -> rewrite.keys().size() <= RewritePlanner.MAX_GAP_COUNT);
        assertThat(listKeys(rewrites, wide))
                .isEqualTo(gaps.stream().map(Gap::keys).toList());
        assertThat(listKeys(rewrites, narrow)).extracting(KeyRange::firstKey).containsExactly(4L, 6L, 8L);
    }

    private static List<KeyRange> listKeys(List<Rewrite> rewrites, BlockEntry source) {
        return rewrites.stream()
                .filter(rewrite -> rewrite.sources().contains(source))
                .flatMap(rewrite -> rewrite.keys().stream())
                .toList();
    }

    /** The even blocks have one replica set, and the odd ones another. */
    private static List<Rewrite> planRewrites(List<BlockEntry> blocks, List<Gap> gaps) {
        List<Rewrite> rewrites = new ArrayList<>();
        new RewritePlanner(CODEC, BLOCK_ROW_COUNT, block -> List.of(block.id().sequence() % 2), rewrites::add)
                .planRewrites(blocks, gaps);
        return rewrites;
    }

    private static BlockEntry createBlock(int sequence, KeyRange keys, KeyRange ordinals) {
        return new BlockEntry(
                new BlockId(1, sequence), BLOCK_ROW_COUNT, 1, keys, CommitOrder.FIRST, ordinals, TimeRange.ALL);
    }
}
