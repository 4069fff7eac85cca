package io.arimadb.storage.block;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.storage.ColumnType;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.KeyValueBuffer;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.codec.ByteReader;
import io.arimadb.storage.codec.ByteWriter;
import io.arimadb.storage.codec.RowBatchCodec;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class BlockReaderTest {
    /** Shared by all tries, so that a stale cached page would show. */
    private final BlockReader reader = new BlockReader();

    @Property(seed = "1", tries = 200)
    void readsExactlyTheVisibleRows(@ForAll @IntRange(min = 1, max = 3000) int rowCount, @ForAll Random random) {
        RowBatch rows = SampleRows.createRows(rowCount, random);
        Block block = Block.wrap(SampleRows.encodeBlock(rows));
        KeyRange range = random.nextBoolean() ? KeyRange.ALL : createRange(rowCount, rowCount, random);
        List<KeyRange> deleted = Stream.generate(() -> createRange(rowCount, rowCount / 8, random))
                .limit(random.nextInt(4))
                .toList();
        KeyRangeSet deletedKeys = new KeyRangeSet(deleted);
        List<List<Object>> expected = SampleRows.toSortedLists(rows).stream()
                .filter(row -> range.contains(SampleRows.getKey(row)))
                .filter(row -> deleted.stream().noneMatch(part -> part.contains(SampleRows.getKey(row))))
                .toList();

        assertThat(reader.countRows(block, range, deletedKeys)).isEqualTo(expected.size());
        assertThat(SampleRows.readRows(SampleRows.openCursor(block, range, deletedKeys, false)))
                .isEqualTo(expected);

        BlockCursor descending = SampleRows.openCursor(block, range, deletedKeys, true);
        int skipCount = random.nextInt(expected.size() + 2);
        descending.skipRows(skipCount);
        assertThat(SampleRows.readRows(descending))
                .isEqualTo(expected.reversed().stream().skip(skipCount).toList());

        int numericColumnIndex = random.nextInt(5);
        KeyValueBuffer pairs = new KeyValueBuffer();
        ByteWriter slices = new ByteWriter();
        reader.writeSlices(block, new int[] {numericColumnIndex}, range, deletedKeys, slices);
        for (ByteReader input = new ByteReader(slices.toByteArray()); input.hasRemaining(); ) {
            pairs.appendAll(new SliceDecoder().decodeSlice(input));
        }
        KeyValueBuffer directPairs = new KeyValueBuffer();
        reader.readPairs(block, numericColumnIndex, range, deletedKeys, directPairs::appendAll);
        assertThat(Arrays.copyOf(directPairs.getKeys(), directPairs.size()))
                .isEqualTo(Arrays.copyOf(pairs.getKeys(), pairs.size()));
        assertThat(Arrays.stream(directPairs.getValues(), 0, pairs.size())
                        .mapToLong(Double::doubleToRawLongBits)
                        .toArray())
                .isEqualTo(Arrays.stream(pairs.getValues(), 0, pairs.size())
                        .mapToLong(Double::doubleToRawLongBits)
                        .toArray());
        assertThat(Arrays.copyOf(pairs.getKeys(), pairs.size()))
                .isEqualTo(expected.stream().mapToLong(SampleRows::getKey).toArray());
        assertThat(Arrays.stream(pairs.getValues(), 0, pairs.size())
                        .mapToObj(value -> KeyValueBuffer.isNull(value) ? null : value)
                        .toList())
                .isEqualTo(expected.stream()
                        .map(row -> row.get(numericColumnIndex) instanceof Number number ? number.doubleValue() : null)
                        .toList());
    }

    /** The later rounds find the gaps that the earlier ones left in the block. */
    @Property(seed = "3", tries = 100)
    void selectsExactlyTheRangesWithRows(@ForAll @IntRange(min = 1, max = 2000) int rowCount, @ForAll Random random) {
        RowBatch.Builder rows = RowBatch.builder(List.of(ColumnType.BIGINT));
        NavigableSet<Long> keys = new TreeSet<>();
        long key = 0;
        for (int index = 0; index < rowCount; index++) {
            key += random.nextInt(100) == 0 ? random.nextInt(1000) : random.nextInt(2);
            keys.add(key);
            rows.appendLong(0, key);
            rows.endRow();
        }
        Block block = Block.wrap(
                BlockEncoder.encode(SampleRows.BLOCK_ID, rows.build(), 0).bytes());

        for (int round = 0; round < 4; round++) {
            KeyRangeSet ranges = new KeyRangeSet(random.longs(60, -100, key + 100)
                    .mapToObj(firstKey -> new KeyRange(firstKey, firstKey + random.nextInt(30)))
                    .toList());
            assertThat(reader.selectRangesWithRows(block, ranges).ranges())
                    .isEqualTo(ranges.ranges().stream()
                            .filter(range -> !keys.subSet(range.firstKey(), range.lastKey() + 1)
                                    .isEmpty())
                            .toList());
        }
    }

    @Example
    void findsExtremeKeys() {
        RowBatch.Builder rows = RowBatch.builder(List.of(ColumnType.BIGINT));
        long[] keys = {Long.MAX_VALUE, 0, Long.MIN_VALUE};
        for (long key : keys) {
            rows.appendLong(0, key);
            rows.endRow();
        }
        Block block = Block.wrap(
                BlockEncoder.encode(SampleRows.BLOCK_ID, rows.build(), 0).bytes());

        assertThat(block.getKeyRange()).isEqualTo(KeyRange.ALL);
        for (long key : keys) {
            assertThat(reader.countRows(block, new KeyRange(key, key), KeyRangeSet.EMPTY))
                    .isOne();
        }
    }

    @Property(seed = "2", tries = 50)
    void networkEncodingPreservesRows(@ForAll @IntRange(max = 1000) int rowCount, @ForAll Random random) {
        RowBatch rows = SampleRows.createRows(rowCount, random);

        RowBatch decoded = RowBatchCodec.decode(RowBatchCodec.encode(rows));

        assertThat(decoded.getColumnTypes()).isEqualTo(SampleRows.COLUMN_TYPES);
        assertThat(SampleRows.toLists(decoded)).isEqualTo(SampleRows.toLists(rows));
    }

    /** Returns a range whose bounds are on or next to possible keys. */
    private static KeyRange createRange(int rowCount, int maxStepCount, Random random) {
        long firstKey = SampleRows.KEY_STEP * random.nextInt(rowCount) + random.nextInt(-1, 2);
        return new KeyRange(firstKey, firstKey + SampleRows.KEY_STEP * random.nextInt(maxStepCount + 1));
    }
}
