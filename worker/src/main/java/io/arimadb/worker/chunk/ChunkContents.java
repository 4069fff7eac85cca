package io.arimadb.worker.chunk;

import com.google.protobuf.ByteString;
import io.arimadb.model.readings.Gaps;
import io.arimadb.model.readings.ReadingStatistics;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.rpc.chunk.ChunkMessages;
import io.arimadb.rpc.proto.ChunkDescription;
import io.arimadb.rpc.proto.ChunkImage;
import io.arimadb.storage.codec.ByteReader;
import io.arimadb.storage.codec.ByteWriter;
import io.arimadb.storage.codec.LongCodec;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/** A chunk in off-heap memory: its values as the kernel reads them, followed by its packed keys. */
final class ChunkContents implements AutoCloseable {

    /** Keys are packed in pages, so that one gap widens only its own page. */
    private static final int KEYS_PER_PAGE = 4096;

    private final MemoryPool.Allocation allocation;
    private final MemorySegment memory;
    private final ChunkValues values;
    private final ChunkDescription description;

    private ChunkContents(MemoryPool pool, long byteSize, int rowCount, ChunkDescription description) {
        this.allocation = pool.allocate(byteSize);
        this.memory = allocation.memory();
        this.values = ChunkValues.wrap(memory.asSlice(0, ChunkValues.getByteSize(rowCount)), rowCount);
        this.description = description;
    }

    static ChunkContents fromReadings(MemoryPool pool, Readings readings, ReadingStatistics statistics) {
        int rowCount = readings.count();
        ByteWriter packedKeys = new ByteWriter();
        LongCodec codec = new LongCodec();
        for (int offset = 0; offset < rowCount; offset += KEYS_PER_PAGE) {
            codec.encode(readings.keys(), offset, Math.min(KEYS_PER_PAGE, rowCount - offset), packedKeys);
        }
        long keyOffset = ChunkValues.getByteSize(rowCount);
        ChunkContents contents = new ChunkContents(
                pool, keyOffset + packedKeys.size(), rowCount, ChunkMessages.toMessage(statistics, Gaps.NONE));
        ChunkValues.write(readings.values(), rowCount, contents.values.getSegment());
        MemorySegment.copy(
                packedKeys.getBytes(), 0, contents.memory, ValueLayout.JAVA_BYTE, keyOffset, packedKeys.size());
        return contents;
    }

    static ChunkContents fromImage(MemoryPool pool, ChunkImage image) {
        ChunkContents contents =
                new ChunkContents(pool, image.getContents().size(), image.getRowCount(), image.getDescription());
        image.getContents().copyTo(contents.memory.asByteBuffer());
        return contents;
    }

    ChunkImage toImage() {
        return ChunkImage.newBuilder()
                .setRowCount(values.getRowCount())
                .setDescription(description)
                .setContents(ByteString.copyFrom(memory.asByteBuffer()))
                .build();
    }

    ChunkValues getValues() {
        return values;
    }

    ChunkDescription getDescription() {
        return description;
    }

    long getByteSize() {
        return memory.byteSize();
    }

    Readings toReadings() {
        int rowCount = values.getRowCount();
        ByteReader packedKeys =
                new ByteReader(memory.asSlice(ChunkValues.getByteSize(rowCount)).toArray(ValueLayout.JAVA_BYTE));
        long[] keys = new long[rowCount];
        LongCodec codec = new LongCodec();
        for (int offset = 0; offset < rowCount; offset += KEYS_PER_PAGE) {
            codec.decode(packedKeys, keys, offset, Math.min(KEYS_PER_PAGE, rowCount - offset));
        }
        return new Readings(keys, values.readValues(0, rowCount), rowCount);
    }

    @Override
    public void close() {
        allocation.release().run();
    }
}
