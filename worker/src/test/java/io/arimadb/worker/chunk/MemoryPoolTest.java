package io.arimadb.worker.chunk;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.model.readings.OnDuplicate;
import io.arimadb.model.readings.Readings;
import java.lang.foreign.ValueLayout;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class MemoryPoolTest {
    @Example
    void reserveOfALargeBudgetEndsAtEightSlabs() {
        try (var pool = new MemoryPool(100L << 30)) {
            assertThat(Stream.generate(pool::growReserve).limit(9))
                    .containsExactly(true, true, true, true, true, true, true, true, false);
        }
    }

    /** The pool does not clear released memory, so a chunk must overwrite every byte that its readers can reach. */
    @Property(seed = "1", tries = 100)
    void chunkHasNoByteOfAnEarlierAllocation(
            @ForAll @IntRange(min = 1, max = 600) int rowCount, @ForAll boolean isPacked) {
        long[] keys = LongStream.range(0, rowCount).map(row -> row + row / 7).toArray();
        var readings = new Readings(
                keys,
                new Random(1)
                        .doubles(rowCount)
                        .map(value -> isPacked ? Math.rint(100 * value) : value)
                        .toArray(),
                rowCount);

        assertThat(writeChunkOver((byte) -1, readings)).isEqualTo(writeChunkOver((byte) 0, readings));
    }

    /** Returns all bytes of a chunk whose memory was filled with {@code staleByte}. */
    private static byte[] writeChunkOver(byte staleByte, Readings readings) {
        int slabBytes = 1 << 14;
        try (var pool = new MemoryPool(slabBytes)) {
            var slab = pool.allocate(slabBytes);
            slab.memory().fill(staleByte);
            slab.release().run();
            try (var chunk = ChunkContents.fromReadings(pool, readings, readings.describe(OnDuplicate.ERROR))) {
                double[] values = chunk.getValues().readValues(0, readings.count());
                byte[] bytes = slab.memory().asSlice(0, chunk.getByteSize()).toArray(ValueLayout.JAVA_BYTE);
                slab.memory().fill((byte) 1);
                assertThat(chunk.getValues().readValues(0, readings.count()))
                        .as("the chunk is in the slab")
                        .isNotEqualTo(values);
                return bytes;
            }
        }
    }

    @Property(seed = "1", tries = 20)
    void allocationsAreAlignedAndDisjoint(@ForAll long seed) {
        var random = new Random(seed);
        Map<Byte, MemoryPool.Allocation> allocationsByMarker = new HashMap<>();
        try (var pool = new MemoryPool(2000)) {
            for (int step = 0; step < 300; step++) {
                byte marker = (byte) random.nextInt(1, 20);
                var previous = allocationsByMarker.remove(marker);
                if (previous != null) {
                    assertThat(previous.memory().toArray(ValueLayout.JAVA_BYTE)).containsOnly(marker);
                    previous.release().run();
                    continue;
                }
                var allocation = pool.allocate(random.nextInt(1, 2500));
                assertThat(allocation.memory().address() % 64).isZero();

                allocation.memory().fill(marker);
                allocationsByMarker.put(marker, allocation);
            }
        }
    }
}
