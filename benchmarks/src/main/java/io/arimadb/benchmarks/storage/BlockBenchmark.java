package io.arimadb.benchmarks.storage;

import io.arimadb.storage.BlockId;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.block.Block;
import io.arimadb.storage.block.BlockEncoder;
import io.arimadb.storage.block.BlockReader;
import io.arimadb.storage.block.SliceDecoder;
import io.arimadb.storage.codec.ByteReader;
import io.arimadb.storage.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;

/** The steps from loading a block to decoding its slices, one for each chunk, on the receiving workers. */
@SuppressWarnings("NullAway.Init")
public class BlockBenchmark extends RowBenchmark {
    @Param
    public SeriesShape shape;

    /** The number of blocks of the shuffled series, and so the number of slices of each block. */
    @Param({"10", "3000"})
    public int blockCount;

    private final SliceDecoder decoder = new SliceDecoder();
    private final BlockReader reader = new BlockReader();
    private final ByteWriter encodedSlices = new ByteWriter();
    private final List<KeyRange> sortedRanges = new ArrayList<>();
    private final List<KeyRange> shuffledRanges = new ArrayList<>();
    private RowBatch rows;
    private Block block;

    @Setup
    public void createBlock() {
        rows = shape.createBlockRows(blockCount);
        block = Block.wrap(encodeBlock());
        long rangeWidth = block.getKeyRange().lastKey() / blockCount + 1;
        for (int index = 0; index < blockCount; index++) {
            sortedRanges.add(new KeyRange(index * rangeWidth, (index + 1) * rangeWidth - 1));
        }
        // A worker reads one slice from each of many blocks, so consecutive reads share no page.
        shuffledRanges.addAll(sortedRanges);
        Collections.shuffle(shuffledRanges, new Random(1));
        double rowCount = rows.getRowCount();
        System.out.printf(
                "bytes/row: %.2f stored, %.2f sent%n", block.getByteCount() / rowCount, writeSlices() / rowCount);
    }

    @Benchmark
    public byte[] encodeBlock() {
        return BlockEncoder.encode(new BlockId(1, 0), rows, 0).bytes();
    }

    @Benchmark
    public int countSliceRows() {
        return sortedRanges.stream()
                .mapToInt(range -> reader.countRows(block, range, KeyRangeSet.EMPTY))
                .sum();
    }

    @Benchmark
    public int writeSlices() {
        encodedSlices.clear();
        shuffledRanges.forEach(
                range -> reader.writeSlices(block, new int[] {1}, range, KeyRangeSet.EMPTY, encodedSlices));
        return encodedSlices.size();
    }

    @Benchmark
    public void decodeSlices() {
        ByteReader input = new ByteReader(encodedSlices.getBytes(), 0, encodedSlices.size());
        while (input.hasRemaining()) {
            decoder.decodeSlice(input);
        }
    }
}
