package io.arimadb.storage.block;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.codec.ByteWriter;
import io.arimadb.storage.codec.PageCodec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class SliceConcatenatorTest {
    private static final int KEY_INDEX = SampleRows.KEY_COLUMN_INDEX;
    private static final int[] OTHER_INDEXES = IntStream.range(0, SampleRows.COLUMN_TYPES.size())
            .filter(index -> index != KEY_INDEX)
            .toArray();

    private final BlockReader reader = new BlockReader();

    /** The second round reads the partial pages of the first. */
    @Property(seed = "1", tries = 20)
    void shuffledRunsGiveTheSameRows(@ForAll long seed) {
        Random random = new Random(seed);
        RowBatch rows = SampleRows.createRows(random.nextInt(20_000, 25_000), random);
        Block block = Block.wrap(SampleRows.encodeBlock(rows));
        List<List<Object>> expectedRows = SampleRows.toSortedLists(rows);
        for (int round = 0; round < 2; round++) {
            long[] cuts = random.ints(3, 1, expectedRows.size())
                    .mapToLong(row -> (Long) expectedRows.get(row).get(KEY_INDEX))
                    .sorted()
                    .distinct()
                    .toArray();
            List<KeyRange> runs = new ArrayList<>();
            for (int index = 0; index <= cuts.length; index++) {
                runs.add(new KeyRange(
                        index == 0 ? Long.MIN_VALUE : cuts[index - 1] + 1,
                        index == cuts.length ? Long.MAX_VALUE : cuts[index]));
            }
            Collections.shuffle(runs, random);

            byte[] file = concatenateRuns(block, runs).orElseThrow().bytes();

            assertThat(SampleRows.readAllRows(file)).isEqualTo(expectedRows);
            block = Block.wrap(file);
            block.verifyPages();
            assertThat(block.getPageFirstKeys().length).isGreaterThan(rows.getRowCount() / PageCodec.PAGE_ROW_COUNT);
            assertCounts(block, expectedRows, runs);
        }
    }

    @Example
    void interleavedSlicesAreRefused() {
        Block block = Block.wrap(SampleRows.encodeBlock(SampleRows.createRows(2560, new Random(1))));

        assertThat(concatenateRuns(block, List.of(KeyRange.ALL, KeyRange.ALL))).isEmpty();
    }

    @Example
    void shortSlicesAreRefused() {
        Block block = Block.wrap(SampleRows.encodeBlock(SampleRows.createRows(2560, new Random(1))));
        List<KeyRange> runs = SampleRows.readAllRows(block.toByteArray()).stream()
                .map(row -> (Long) row.get(KEY_INDEX))
                .distinct()
                .map(key -> new KeyRange(key, key))
                .toList();

        assertThat(concatenateRuns(block, runs)).isEmpty();
    }

    private void assertCounts(Block block, List<List<Object>> rows, List<KeyRange> runs) {
        List<KeyRange> intervals = ImmutableList.sortedCopyOf(Comparator.comparingLong(KeyRange::firstKey), runs);
        AtomicLongArray rowCounts = new AtomicLongArray(intervals.size());
        reader.addRowCounts(block, intervals, KeyRangeSet.of(runs.getFirst()), rowCounts);
        for (int index = 0; index < intervals.size(); index++) {
            KeyRange interval = intervals.get(index);
            assertThat(rowCounts.get(index))
                    .isEqualTo(
                            interval.equals(runs.getFirst())
                                    ? 0
                                    : rows.stream()
                                            .filter(row -> interval.contains((Long) row.get(KEY_INDEX)))
                                            .count());
        }
    }

    private Optional<EncodedBlock> concatenateRuns(Block block, List<KeyRange> runs) {
        ByteWriter slices = new ByteWriter();
        runs.forEach(run -> reader.writeSlices(block, OTHER_INDEXES, run, KeyRangeSet.EMPTY, slices));
        int rowCount = runs.stream()
                .mapToInt(run -> reader.countRows(block, run, KeyRangeSet.EMPTY))
                .sum();
        SliceConcatenator concatenator =
                new SliceConcatenator(SampleRows.COLUMN_TYPES, KEY_INDEX, KeyRange.ALL, rowCount);
        return concatenator.addSlices(slices.getBytes(), 0, slices.size())
                ? concatenator.encodeBlock(SampleRows.BLOCK_ID)
                : Optional.empty();
    }
}
