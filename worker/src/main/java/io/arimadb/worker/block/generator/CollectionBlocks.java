package io.arimadb.worker.block.generator;

import io.arimadb.model.generator.SeriesCollection;
import io.arimadb.rpc.block.GeneratedSchemas;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.KeyCodec;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TableSchema;
import io.arimadb.storage.block.BlockEncoder;
import io.arimadb.storage.block.EncodedBlock;
import io.arimadb.storage.codec.PageCodec;
import java.util.stream.IntStream;

/** Encodes the blocks of a {@link SeriesCollection}. A series' ordinal is its index. */
final class CollectionBlocks {
    /** The values of a block, its encoded pages and its file. */
    static final int MAX_HEAP_BYTES = 28 << 20;

    private static final int BATCH_ROW_COUNT = 16 * PageCodec.PAGE_ROW_COUNT;

    private CollectionBlocks() {}

    static EncodedBlock encodeBlock(SeriesCollection collection, int blockIndex, BlockId id) {
        TableSchema schema = GeneratedSchemas.MANY_SERIES;
        KeyCodec codec = schema.getKeyCodec();
        int firstOrdinal = collection.getFirstSeries(blockIndex);
        double[][] values = IntStream.range(firstOrdinal, collection.getFirstSeries(blockIndex + 1))
                .mapToObj(collection::generateValues)
                .toArray(double[][]::new);
        int[] nextRows = new int[values.length];
        long endTime = collection.getEndTime();
        BlockEncoder encoder = new BlockEncoder(id, schema.getColumnTypes(), schema.timeColumnIndex());
        RowBatch.Builder rows = RowBatch.builder(schema.getColumnTypes());
        for (long partition = 0; partition <= codec.getPartition(codec.encodeKey(0, endTime)); partition++) {
            long lastTime = Math.min(
                    endTime - 1,
                    codec.decodeTime(codec.getPartitionKeys(partition, 0, 0).lastKey()));
            for (int index = 0; index < values.length; index++) {
                long time = endTime - SeriesCollection.TIME_STEP * (values[index].length - nextRows[index]);
                for (; time <= lastTime; time += SeriesCollection.TIME_STEP) {
                    rows.appendLong(0, firstOrdinal + index + 1L);
                    rows.appendLong(1, codec.encodeKey(firstOrdinal + index, time));
                    rows.appendDouble(2, values[index][nextRows[index]++]);
                    rows.endRow();
                    if (rows.getRowCount() == BATCH_ROW_COUNT) {
                        encoder.appendSortedRows(rows.build());
                    }
                }
            }
        }
        encoder.appendSortedRows(rows.build());
        return encoder.finish();
    }
}
