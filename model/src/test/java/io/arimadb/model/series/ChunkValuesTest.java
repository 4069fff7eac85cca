package io.arimadb.model.series;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;

class ChunkValuesTest {
    @Property(seed = "1", tries = 300)
    void readsAnyRangeInRowOrder(
            @ForAll @IntRange(min = 1, max = 5000) int rowCount, @ForAll boolean isPacked, @ForAll Random random) {
        double[] values = isPacked
                ? createDecimals(rowCount + 3, 2, 0, random)
                : random.doubles(rowCount + 3).toArray();
        random.ints(rowCount / 50, 1, rowCount + 1).forEach(row -> values[row] = random.nextGaussian());
        int firstIndex = random.nextInt(rowCount + 1);
        int count = random.nextInt(rowCount - firstIndex + 1);

        ChunkValues chunk = ChunkWriter.of(values, rowCount).write(Arena.ofAuto());
        assertThat(chunk.readValues(0, rowCount)).isEqualTo(Arrays.copyOf(values, rowCount));
        assertThat(chunk.readValues(firstIndex, count))
                .isEqualTo(Arrays.copyOfRange(values, firstIndex, firstIndex + count));
    }

    @Property(seed = "1", tries = 200)
    void packsDecimalsOfAnyLevelIntoFourBytes(
            @ForAll @IntRange(max = 9) int decimalCount,
            @ForAll @LongRange(min = -1L << 45, max = 1L << 45) long level,
            @ForAll Random random) {
        double[] values = createDecimals(3000, decimalCount, level, random);

        assertThat(ChunkWriter.of(values, values.length).getByteSize()).isEqualTo(4L * values.length);
        assertReadsSameBits(values);
    }

    @Property(seed = "1", tries = 200)
    void keepsTheBitsOfOneExceptionalValue(@ForAll @IntRange(max = 2999) int index, @ForAll Random random) {
        double[] exceptions = {
            -0.0, Double.NaN, Double.POSITIVE_INFINITY, Double.MIN_VALUE, Math.PI, 0.1 + 0.2, 0.125, 0x1p32, -1e300
        };
        for (double exception : exceptions) {
            double[] values = random.ints(3000, -1000, 1000)
                    .mapToDouble(tenths -> tenths / 10.0)
                    .toArray();
            values[index] = exception;
            assertThat(ChunkWriter.of(values, values.length).getByteSize())
                    .isLessThan(index == 0 ? 9L * values.length : 5L * values.length);
            assertReadsSameBits(values);
        }
    }

    @Example
    void packsEachColumnSeparately() {
        Random random = new Random(1);
        int rowCount = 1001;
        byte[] mask = new byte[rowCount];
        mask[500] = RowMask.MISSING;
        SeriesRows rows = new SeriesRows(
                List.of(
                        createDecimals(rowCount, 1, 0, random),
                        random.doubles(rowCount).toArray()),
                mask);

        assertThat(ChunkWriter.of(rows).getByteSize()).isEqualTo(4 * (rowCount + 1) + 8 * rowCount + rowCount);
        assertThat(ChunkValues.copyOf(rows).readRows(0, rowCount))
                .usingRecursiveComparison()
                .isEqualTo(rows);
    }

    private static double[] createDecimals(int count, int decimalCount, long level, Random random) {
        double factor = Math.powExact(10L, decimalCount);
        return random.longs(count, level - (1 << 30), level + (1 << 30))
                .mapToDouble(integer -> integer / factor)
                .toArray();
    }

    private static void assertReadsSameBits(double[] values) {
        double[] elements = new double[values.length];
        ChunkValues.copyOf(values).readElements(0, elements, 0, values.length);
        long[] expectedBits = new long[values.length];
        for (int row = 0; row < values.length; row++) {
            expectedBits[(int) ChunkValues.getElementIndex(row, values.length / ChunkValues.LANE_COUNT)] =
                    Double.doubleToRawLongBits(values[row]);
        }
        assertThat(Arrays.stream(elements)
                        .mapToLong(Double::doubleToRawLongBits)
                        .toArray())
                .isEqualTo(expectedBits);
    }
}
