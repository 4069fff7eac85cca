package io.arimadb.model.generator;

/**
 * The SplitMix64 sequence with random access. The JDK's generators offer neither random access nor the same output in
 * every release.
 */
public final class RandomSequence {
    static final int NOISE_STREAM = 1;
    static final int SHUFFLE_STREAM = 2;
    static final int LEVEL_STREAM = 3;
    private static final int FILL_STREAM = 4;

    private static final long GOLDEN_GAMMA = 0x9e3779b97f4a7c15L;

    private final long origin;

    /** Sequences with different arguments are statistically independent. */
    RandomSequence(long seed, int stream) {
        origin = mixBits(mixBits(seed) + stream);
    }

    /** Returns a standard normal value for a missing reading, which is independent of every generated series. */
    public static double getFillNoise(long seed, int index) {
        return Ziggurat.toGaussian(new RandomSequence(seed, FILL_STREAM).getLong(index));
    }

    /** Maps the high 53 bits of {@code bits} to a uniform value in (0, 1]. */
    static double toUnitInterval(long bits) {
        return (double) ((bits >>> 11) + 1) * 0x1p-53;
    }

    public static long mixBits(long state) {
        long bits = state + GOLDEN_GAMMA;
        bits = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
        bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
        return bits ^ (bits >>> 31);
    }

    long getLong(long index) {
        return mixBits(origin + index * GOLDEN_GAMMA);
    }
}
