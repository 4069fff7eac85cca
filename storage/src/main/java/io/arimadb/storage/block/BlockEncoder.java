package io.arimadb.storage.block;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static io.arimadb.storage.codec.PageCodec.PAGE_ROW_COUNT;

import com.google.common.primitives.ImmutableLongArray;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.ColumnVector;
import io.arimadb.storage.GridSorter;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.codec.ByteWriter;
import io.arimadb.storage.codec.PageCodec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;

/** Builds one block file from rows in key order, holding only their encoded form. The same rows give the same bytes. */
public final class BlockEncoder {
    public static final int MAX_ROW_COUNT = 1 << 20;
    /** The {@link RowBatch#getByteSize()} at which a writer should end a block. */
    public static final int TARGET_BYTE_SIZE = 32 << 20;
    /** A block is sent between nodes as one message. */
    public static final int MAX_FILE_SIZE = 63 << 20;

    private final BlockId id;
    private final List<ColumnType> columnTypes;
    private final int keyColumnIndex;
    private final List<List<PageGroup>> pageGroupsByColumn = new ArrayList<>();
    private final ImmutableLongArray.Builder pageFirstKeys = ImmutableLongArray.builder();
    private final PageCodec pageCodec = new PageCodec();
    private final ByteWriter buffer = new ByteWriter();
    private final LongConsumer pageListener;
    private long pagesByteCount;
    private int rowCount;
    private long lastKey;

    public BlockEncoder(BlockId id, List<ColumnType> columnTypes, int keyColumnIndex) {
        this(id, columnTypes, keyColumnIndex, _ -> {});
    }

    /** {@code pageListener} receives the size of each page that is encoded, and throws to enforce a limit. */
    public BlockEncoder(BlockId id, List<ColumnType> columnTypes, int keyColumnIndex, LongConsumer pageListener) {
        this.pageListener = pageListener;
        this.id = id;
        this.columnTypes = List.copyOf(columnTypes);
        this.keyColumnIndex = keyColumnIndex;
        columnTypes.forEach(_ -> pageGroupsByColumn.add(new ArrayList<>()));
    }

    /** Sorts and encodes 1 to {@link #MAX_ROW_COUNT} rows. Rows with equal keys keep their order. */
    public static EncodedBlock encode(BlockId id, RowBatch rows, int keyColumnIndex) {
        BlockEncoder encoder = new BlockEncoder(id, rows.getColumnTypes(), keyColumnIndex);
        encoder.appendSortedRows(rows.sortByKey(keyColumnIndex));
        return encoder.finish();
    }

    /**
     * Encodes a table of a key and one floating-point column, whose rows fill {@code grid}. This skips the column vectors.
     *
     * @param buffer is overwritten
     */
    static EncodedBlock encodeGrid(
            BlockId id, List<ColumnType> columnTypes, int keyColumnIndex, GridSorter.Slots grid, ByteWriter buffer) {
        int[] startRows = BlockHeader.listFullPages(grid.count());
        long[] firstKeys = new long[startRows.length - 1];
        Arrays.setAll(firstKeys, page -> grid.firstKey() + startRows[page] * grid.keyStep());
        int[] pageOffsets = new int[2 * firstKeys.length + 1];
        PageCodec pageCodec = new PageCodec();
        buffer.clear();
        for (int index = 0; index < 2 * firstKeys.length; index++) {
            int page = index % firstKeys.length;
            int count = startRows[page + 1] - startRows[page];
            if (index / firstKeys.length == keyColumnIndex) {
                pageCodec.encodeProgression(firstKeys[page], grid.keyStep(), buffer);
            } else {
                pageCodec.encodeDoubles(grid.values(), startRows[page], count, buffer);
            }
            Checksums.append(buffer, pageOffsets[index]);
            pageOffsets[index + 1] = buffer.size();
        }
        BlockHeader header = new BlockHeader(
                id,
                columnTypes,
                keyColumnIndex,
                grid.firstKey() + (grid.count() - 1) * grid.keyStep(),
                firstKeys,
                startRows,
                pageOffsets);
        return new EncodedBlock(
                id,
                grid.count(),
                header.getKeyRange(),
                allocateFile(header).put(buffer.getBytes(), 0, buffer.size()).array());
    }

    /** Appends the next rows in key order. Every batch but the last has a multiple of {@link PageCodec#PAGE_ROW_COUNT} rows. */
    public void appendSortedRows(RowBatch rows) {
        int count = rows.getRowCount();
        checkState(rowCount % PAGE_ROW_COUNT == 0, "block %s already has a partial page", id);
        checkArgument(count <= MAX_ROW_COUNT - rowCount, "block %s would exceed %s rows", id, MAX_ROW_COUNT);
        checkArgument(rows.getColumn(keyColumnIndex).getNulls(0, count).isEmpty(), "block %s has a NULL key", id);
        for (int offset = 0; offset < count; offset += PAGE_ROW_COUNT) {
            pageFirstKeys.add(rows.getLong(keyColumnIndex, offset));
            lastKey = rows.getLong(keyColumnIndex, Math.min(offset + PAGE_ROW_COUNT, count) - 1);
        }
        for (int columnIndex = 0; columnIndex < columnTypes.size(); columnIndex++) {
            pageGroupsByColumn.get(columnIndex).add(encodePages(rows.getColumn(columnIndex)));
        }
        rowCount += count;
    }

    public EncodedBlock finish() {
        checkState(rowCount > 0, "block %s has no rows", id);
        List<PageGroup> groups =
                pageGroupsByColumn.stream().flatMap(List::stream).toList();
        int[] pageOffsets = new int[columnTypes.size() * Math.ceilDiv(rowCount, PAGE_ROW_COUNT) + 1];
        int pageIndex = 0;
        for (PageGroup group : groups) {
            for (int pageSize : group.pageSizes()) {
                pageOffsets[pageIndex + 1] = pageOffsets[pageIndex] + pageSize;
                pageIndex++;
            }
        }
        BlockHeader header = new BlockHeader(
                id,
                columnTypes,
                keyColumnIndex,
                lastKey,
                pageFirstKeys.build().toArray(),
                BlockHeader.listFullPages(rowCount),
                pageOffsets);
        ByteBuffer file = allocateFile(header);
        groups.forEach(group -> file.put(group.bytes()));
        return new EncodedBlock(id, rowCount, header.getKeyRange(), file.array());
    }

    /** Returns a buffer of the size of the block's file, positioned after {@code header}. */
    static ByteBuffer allocateFile(BlockHeader header) {
        byte[] headerBytes = header.encode();
        int fileSize = headerBytes.length + header.getPagesByteCount();
        checkFileSize(fileSize, header.getRowCount());
        return ByteBuffer.allocate(fileSize).put(headerBytes);
    }

    private static void checkFileSize(long byteCount, int rowCount) {
        if (byteCount > MAX_FILE_SIZE) {
            throw new ArimadbException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "a block of %d rows needs at least %d bytes; the limit is %d"
                            .formatted(rowCount, byteCount, MAX_FILE_SIZE));
        }
    }

    private PageGroup encodePages(ColumnVector column) {
        buffer.clear();
        int[] pageSizes = new int[Math.ceilDiv(column.size(), PAGE_ROW_COUNT)];
        for (int pageIndex = 0; pageIndex < pageSizes.length; pageIndex++) {
            int pageOffset = buffer.size();
            int firstRow = pageIndex * PAGE_ROW_COUNT;
            pageCodec.encode(column, firstRow, Math.min(PAGE_ROW_COUNT, column.size() - firstRow), buffer);
            Checksums.append(buffer, pageOffset);
            pageSizes[pageIndex] = buffer.size() - pageOffset;
            pagesByteCount += pageSizes[pageIndex];
            checkFileSize(pagesByteCount, rowCount + column.size());
            pageListener.accept(pageSizes[pageIndex]);
        }
        return new PageGroup(buffer.toByteArray(), pageSizes);
    }

    /** Consecutive encoded pages of one column. */
    private record PageGroup(byte[] bytes, int[] pageSizes) {}
}
