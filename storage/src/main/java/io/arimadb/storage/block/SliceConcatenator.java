package io.arimadb.storage.block;

import static com.google.common.base.Preconditions.checkState;

import io.arimadb.storage.BlockId;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.codec.ByteReader;
import io.arimadb.storage.codec.PageCodec;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * Makes a block of {@linkplain SliceDecoder slices} whose keys do not interleave, by copying each as a page. No value is
 * decoded. That covers rows that were loaded in long runs, and a sorted block with its corrections. Not thread-safe.
 */
public final class SliceConcatenator {
    /** A block may have one page more for this many, which bounds what partial pages cost in space and in scans. */
    private static final int PAGES_PER_EXTRA_PAGE = 8;

    private final PageCodec pageCodec = new PageCodec();
    private final ColumnType[] columnTypes;
    private final int keyColumnIndex;
    private final int expectedRowCount;
    private final int maxSliceCount;
    private final List<Slice> slices = new ArrayList<>();
    private final long[] keyEnds = new long[2];

    /** The keys of the range that no slice spans so far. Slices that interleave soon exceed it. */
    private double freeKeyCount;

    /** {@code pageBounds} has the start and the end in {@code bytes} of each column's page. */
    private record Slice(long firstKey, long lastKey, int rowCount, byte[] bytes, int[] pageBounds)
            implements Comparable<Slice> {
        @Override
        public int compareTo(Slice other) {
            return firstKey != other.firstKey
                    ? Long.compare(firstKey, other.firstKey)
                    : Long.compare(lastKey, other.lastKey);
        }
    }

    /** Starts a block of exactly {@code expectedRowCount} rows with keys in {@code range}. */
    public SliceConcatenator(List<ColumnType> columnTypes, int keyColumnIndex, KeyRange range, int expectedRowCount) {
        this.columnTypes = columnTypes.toArray(ColumnType[]::new);
        this.keyColumnIndex = keyColumnIndex;
        this.expectedRowCount = expectedRowCount;
        int fullPageCount = Math.ceilDiv(expectedRowCount, PageCodec.PAGE_ROW_COUNT);
        maxSliceCount = fullPageCount + fullPageCount / PAGES_PER_EXTRA_PAGE + 1;
        freeKeyCount = range.countKeys();
    }

    /**
     * Takes the slices of all columns in {@code bytes}, which must stay unchanged. Returns false as soon as the slices are
     * known to interleave or to be too short, after which the instance must not be used.
     */
    public boolean addSlices(byte[] bytes, int offset, int length) {
        for (ByteReader input = new ByteReader(bytes, offset, length); input.hasRemaining(); ) {
            slices.add(readSlice(bytes, input));
            freeKeyCount -= (double) keyEnds[1] - (double) keyEnds[0];
            if (freeKeyCount < 0 || slices.size() > maxSliceCount) {
                return false;
            }
        }
        return true;
    }

    /** Returns the block, or empty if the slices interleave. */
    public Optional<EncodedBlock> encodeBlock(BlockId id) {
        Collections.sort(slices);
        int pageCount = slices.size();
        long[] firstKeys = new long[pageCount];
        int[] startRows = new int[pageCount + 1];
        for (int index = 0; index < pageCount; index++) {
            Slice slice = slices.get(index);
            if (index > 0 && slices.get(index - 1).lastKey > slice.firstKey) {
                return Optional.empty();
            }
            firstKeys[index] = slice.firstKey;
            startRows[index + 1] = startRows[index] + slice.rowCount;
        }
        checkState(
                startRows[pageCount] == expectedRowCount,
                "fetched %s rows for a range, expected %s",
                startRows[pageCount],
                expectedRowCount);
        BlockHeader header = new BlockHeader(
                id,
                List.of(columnTypes),
                keyColumnIndex,
                slices.getLast().lastKey,
                firstKeys,
                startRows,
                computePageOffsets());
        ByteBuffer file = BlockEncoder.allocateFile(header).order(ByteOrder.LITTLE_ENDIAN);
        for (int columnIndex = 0; columnIndex < columnTypes.length; columnIndex++) {
            copyPages(columnIndex, file);
        }
        return Optional.of(new EncodedBlock(id, expectedRowCount, header.getKeyRange(), file.array()));
    }

    private Slice readSlice(byte[] bytes, ByteReader input) {
        int rowCount = input.readUnsignedByte() + 1;
        int[] pageBounds = new int[2 * columnTypes.length];
        pageBounds[2 * keyColumnIndex] = input.getPosition();
        pageCodec.readKeyEnds(input, rowCount, keyEnds);
        pageBounds[2 * keyColumnIndex + 1] = input.getPosition();
        for (int columnIndex = 0; columnIndex < columnTypes.length; columnIndex++) {
            if (columnIndex != keyColumnIndex) {
                input.readUnsignedByte();
                pageBounds[2 * columnIndex] = input.getPosition();
                pageCodec.skipPage(input, columnTypes[columnIndex], rowCount);
                pageBounds[2 * columnIndex + 1] = input.getPosition();
            }
        }
        return new Slice(keyEnds[0], keyEnds[1], rowCount, bytes, pageBounds);
    }

    private int[] computePageOffsets() {
        int[] offsets = new int[columnTypes.length * slices.size() + 1];
        for (int index = 1; index < offsets.length; index++) {
            int[] bounds = slices.get((index - 1) % slices.size()).pageBounds;
            int columnIndex = (index - 1) / slices.size();
            offsets[index] =
                    offsets[index - 1] + bounds[2 * columnIndex + 1] - bounds[2 * columnIndex] + Checksums.BYTES;
        }
        return offsets;
    }

    private void copyPages(int columnIndex, ByteBuffer file) {
        for (Slice slice : slices) {
            int offset = slice.pageBounds[2 * columnIndex];
            int length = slice.pageBounds[2 * columnIndex + 1] - offset;
            file.put(slice.bytes, offset, length).putInt(Checksums.compute(slice.bytes, offset, length));
        }
    }
}
