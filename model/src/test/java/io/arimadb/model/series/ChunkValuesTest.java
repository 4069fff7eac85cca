package io.arimadb.model.series;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class ChunkValuesTest {
    @Property(seed = "1", tries = 300)
    void readsAnyRangeInRowOrder(@ForAll @IntRange(min = 1, max = 5000) int rowCount, @ForAll Random random) {
        double[] values = random.doubles(rowCount + 3).toArray();
        MemorySegment segment = Arena.ofAuto().allocate(ChunkValues.getByteSize(rowCount));
        ChunkValues.write(values, rowCount, segment);
        int firstIndex = random.nextInt(rowCount + 1);
        int count = random.nextInt(rowCount - firstIndex + 1);

        ChunkValues chunk = ChunkValues.wrap(segment, rowCount);
        assertThat(chunk.readValues(0, rowCount)).isEqualTo(Arrays.copyOf(values, rowCount));
        assertThat(chunk.readValues(firstIndex, count))
                .isEqualTo(Arrays.copyOfRange(values, firstIndex, firstIndex + count));
    }
}
