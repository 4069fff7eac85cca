package io.arimadb.storage.block;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.GridSorter;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.codec.ByteReader;
import io.arimadb.storage.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class SliceSorterTest {
    private static final int KEY_INDEX = SampleRows.KEY_COLUMN_INDEX;

    @Property(seed = "1", tries = 60)
    void blockHasExactlyTheRowsOfItsSources(@ForAll long seed) {
        Random random = new Random(seed);
        List<Integer> columnIndexes = new ArrayList<>(
                switch (random.nextInt(3)) {
                    case 0 -> List.of(SampleRows.COLUMN_TYPES.indexOf(ColumnType.DOUBLE_PRECISION));
                    case 1 -> List.of(random.nextInt(KEY_INDEX));
                    default ->
                        IntStream.range(0, SampleRows.COLUMN_TYPES.size())
                                .filter(index -> index != KEY_INDEX)
                                .boxed()
                                .toList();
                });
        ByteWriter slices = new ByteWriter();
        List<List<Object>> expectedRows = new ArrayList<>();
        KeyRange range = new KeyRange(random.nextInt(1000), 200_000);
        for (int source = 0; source < 3; source++) {
            RowBatch rows = SampleRows.createRows(random.nextInt(200, 5000), random);
            new BlockReader()
                    .writeSlices(
                            Block.wrap(SampleRows.encodeBlock(rows)),
                            Ints.toArray(columnIndexes),
                            range,
                            KeyRangeSet.EMPTY,
                            slices);
            expectedRows.addAll(SampleRows.toLists(rows));
        }
        int keyIndex = random.nextInt(columnIndexes.size() + 1);
        columnIndexes.add(keyIndex, KEY_INDEX);

        SliceSorter sorter = new SliceSorter(
                new GridSorter(),
                Lists.transform(columnIndexes, SampleRows.COLUMN_TYPES::get),
                keyIndex,
                range,
                expectedRows.size());
        for (ByteReader input = new ByteReader(slices.getBytes(), 0, slices.size()); input.hasRemaining(); ) {
            sorter.addSlice(input);
        }
        List<List<Object>> actualRows = SampleRows.readAllRows(
                sorter.encodeBlock(SampleRows.BLOCK_ID, slices).bytes());

        assertThat(Lists.transform(actualRows, row -> (Long) row.get(keyIndex))).isSorted();
        assertThat(HashMultiset.create(actualRows))
                .isEqualTo(HashMultiset.create(
                        Lists.transform(expectedRows, row -> Lists.transform(columnIndexes, row::get))));
    }

    @Property(seed = "1", tries = 30)
    void fullGridGivesTheRowsOfTheGeneralEncoder(@ForAll long seed) {
        Random random = new Random(seed);
        int keyIndex = random.nextInt(2);
        List<ColumnType> types = new ArrayList<>(List.of(ColumnType.DOUBLE_PRECISION));
        types.add(keyIndex, ColumnType.TIMESTAMP);
        int rowCount = 256 * random.nextInt(1, 5) + random.nextInt(3);
        RowBatch.Builder rows = RowBatch.builder(types);
        for (int row = 0; row < rowCount; row++) {
            rows.appendLong(keyIndex, 30L * row - 900);
            rows.appendDouble(
                    1 - keyIndex, row < 300 ? Math.rint(1000 * random.nextGaussian()) / 100 : random.nextGaussian());
            rows.endRow();
        }
        EncodedBlock expected = BlockEncoder.encode(SampleRows.BLOCK_ID, rows.build(), keyIndex);
        ByteWriter slices = new ByteWriter();
        new BlockReader()
                .writeSlices(
                        Block.wrap(expected.bytes()),
                        new int[] {1 - keyIndex},
                        KeyRange.ALL,
                        KeyRangeSet.EMPTY,
                        slices);
        GridSorter grid = new GridSorter();
        SliceSorter sorter = new SliceSorter(grid, types, keyIndex, expected.keyRange(), rowCount);
        for (ByteReader input = new ByteReader(slices.getBytes(), 0, slices.size()); input.hasRemaining(); ) {
            sorter.addSlice(input);
        }

        EncodedBlock actual = sorter.encodeBlock(SampleRows.BLOCK_ID, slices);

        assertThat(grid.getSlots().count()).isEqualTo(rowCount);
        assertThat(actual.keyRange()).isEqualTo(expected.keyRange());
        assertThat(SampleRows.readAllRows(actual.bytes())).isEqualTo(SampleRows.readAllRows(expected.bytes()));
    }
}
