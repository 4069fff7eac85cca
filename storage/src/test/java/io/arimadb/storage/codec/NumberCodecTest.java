package io.arimadb.storage.codec;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.storage.KeyValueBuffer;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class NumberCodecTest {
    private static final int SIZE_TEST_COUNT = 25_600;
    private static final double[] SPECIAL_VALUES = {
        -0.0,
        0.0,
        Double.NaN,
        KeyValueBuffer.NULL_VALUE,
        Double.POSITIVE_INFINITY,
        Double.NEGATIVE_INFINITY,
        Double.MIN_VALUE,
        Double.MAX_VALUE,
        0.1 + 0.2,
        0x1p51,
        -0x1p52,
        0x1p53,
        0x1p63,
        1e18,
        1e-15
    };

    @Property(seed = "1")
    void preservesArbitraryBits(@ForAll long[] values) {
        assertRoundTrip(values);
        assertRoundTrip(
                Arrays.stream(values).mapToDouble(Double::longBitsToDouble).toArray());
    }

    @Property(seed = "2", tries = 3000)
    void preservesLongsOfEveryWidth(
            @ForAll @IntRange(min = 1, max = 64) int width,
            @ForAll @IntRange(max = 600) int count,
            @ForAll Random random) {
        long base = random.nextLong();
        long step = random.nextBoolean() ? 1 : random.nextLong() >>> random.nextInt(64);
        long[] values =
                random.longs(count).map(bits -> base + step * (bits >>> -width)).toArray();
        assertRoundTrip(values);
        Arrays.parallelPrefix(values, (sum, value) -> sum + value - base);
        assertRoundTrip(values);
    }

    @Property(seed = "3", tries = 3000)
    void preservesDecimalsMixedWithSpecialValues(
            @ForAll @IntRange(max = 18) int scale,
            @ForAll @IntRange(max = 100) int specialPercent,
            @ForAll Random random) {
        int shift = random.nextInt(8, 64);
        assertRoundTrip(random.longs(random.nextInt(600))
                .mapToDouble(bits -> random.nextInt(100) < specialPercent
                        ? SPECIAL_VALUES[random.nextInt(SPECIAL_VALUES.length)]
                        : Double.parseDouble((bits >> shift) + "e-" + scale))
                .toArray());
    }

    @Example
    void compressesTimestampGrids() {
        Random random = new Random(4);
        long step = 1_800_000_000L;
        long[] regular = LongStream.iterate(1L << 50, key -> key + step)
                .limit(SIZE_TEST_COUNT)
                .toArray();
        long[] sampled = LongStream.iterate(1L << 50, key -> key + step * random.nextInt(256))
                .limit(SIZE_TEST_COUNT)
                .toArray();

        assertThat(assertRoundTrip(regular)).isLessThan(0.06);
        assertThat(assertRoundTrip(sampled)).isLessThan(1.1);
    }

    @Example
    void compressesDoubles() {
        Random random = new Random(5);
        double[] decimals = random.ints(SIZE_TEST_COUNT, 4_000_000, 4_065_536)
                .mapToDouble(value -> value / 1000.0)
                .toArray();
        assertThat(assertRoundTrip(decimals)).isLessThan(2.1);

        for (int index = 0; index < decimals.length; index += LongCodec.FRAME_SIZE) {
            decimals[index] = KeyValueBuffer.NULL_VALUE;
        }
        assertThat(assertRoundTrip(decimals)).isLessThan(2.1);

        double[] floats = DoubleStream.generate(() -> (float) random.nextDouble(1, 2))
                .limit(SIZE_TEST_COUNT)
                .toArray();
        assertThat(assertRoundTrip(floats)).isLessThan(3);
    }

    @Property(seed = "7", tries = 500)
    void slicesFramesOfEveryWidth(@ForAll Random random) {
        int width = random.nextInt(1, Long.SIZE + 1);
        boolean isCumulative = random.nextBoolean();
        long[] values = random.longs(random.nextInt(1, LongCodec.FRAME_SIZE + 1))
                .map(value -> value >>> -width)
                .toArray();
        if (isCumulative) {
            Arrays.parallelPrefix(values, Long::sum);
        }
        int offset = random.nextInt(values.length);
        long[] decoded = new long[random.nextInt(1, values.length - offset + 1)];
        ByteWriter frame = new ByteWriter();
        new LongCodec().encode(values, 0, values.length, frame);
        frame.writeBytes(new byte[PageCodec.PADDING_BYTES]);
        ByteWriter slice = new ByteWriter();

        LongCodec.sliceFrame(new ByteReader(frame.toByteArray()), values.length, offset, decoded.length, slice);

        new LongCodec().decode(new ByteReader(slice.toByteArray()), decoded, 0, decoded.length);
        assertThat(decoded).isEqualTo(Arrays.copyOfRange(values, offset, offset + decoded.length));
    }

    @Example
    void keepsOnlyTheExceptionsOfASlice() {
        double[] values = {1.5, Math.PI, 2.5, Math.E, 3.5, 4.5, Double.NaN, 5.5};
        DoubleCodec codec = new DoubleCodec();
        ByteWriter frame = new ByteWriter();
        codec.encode(values, 0, values.length, frame);
        ByteWriter slice = new ByteWriter();
        double[] decoded = new double[4];

        codec.sliceFrame(new ByteReader(frame.toByteArray()), values.length, 2, decoded.length, slice);

        codec.decode(new ByteReader(slice.toByteArray()), decoded, 0, decoded.length);
        assertThat(decoded).containsExactly(2.5, Math.E, 3.5, 4.5);
    }

    /** Returns the encoded bytes per value. */
    private static double assertRoundTrip(long[] values) {
        ByteWriter output = new ByteWriter();
        new LongCodec().encode(values, 0, values.length, output);
        long[] decoded = new long[values.length];
        new LongCodec().decode(new ByteReader(output.toByteArray()), decoded, 0, decoded.length);
        assertThat(decoded).isEqualTo(values);
        return (double) output.size() / values.length;
    }

    /** Returns the encoded bytes per value. */
    private static double assertRoundTrip(double[] values) {
        ByteWriter output = new ByteWriter();
        new DoubleCodec().encode(values, 0, values.length, output);
        double[] decoded = new double[values.length];
        new DoubleCodec().decode(new ByteReader(output.toByteArray()), decoded, 0, decoded.length);
        assertThat(toRawBits(decoded)).isEqualTo(toRawBits(values));
        return (double) output.size() / values.length;
    }

    private static long[] toRawBits(double[] values) {
        return Arrays.stream(values).mapToLong(Double::doubleToRawLongBits).toArray();
    }
}
