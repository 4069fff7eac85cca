package io.arimadb.model.start;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.arimadb.model.summary.LagSequences;

/** The weights that end the lagged products smoothly. All fits share them, so callers must not modify them. */
final class Tapers {
    /** The fraction of the lags after which a taper usually starts to fall. */
    static final double START = 0.5;

    private static final long MAX_CACHED_WEIGHT_COUNT = 1 << 21;

    private static final LoadingCache<Key, double[]> CACHE = Caffeine.newBuilder()
            .maximumWeight(MAX_CACHED_WEIGHT_COUNT)
            .weigher((Key _, double[] taper) -> taper.length)
            .executor(Runnable::run)
            .build(Tapers::createTaper);

    private record Key(int lagCount, double start, int endLag, boolean isTwoSided) {}

    private Tapers() {}

    /** Returns {@code lagCount} weights that fall from 1 to 0 after the fraction {@code start} of them. */
    static double[] getOneSided(int lagCount, double start) {
        return CACHE.get(new Key(lagCount, start, lagCount, false));
    }

    /** Returns the weights of the lags above {@code -lagCount} and below {@code lagCount}, which reach 0 at {@code endLag}. */
    static double[] getTwoSided(int lagCount, int endLag) {
        return CACHE.get(new Key(lagCount, START, endLag, true));
    }

    private static double[] createTaper(Key key) {
        double[] taper = new double[key.lagCount];
        for (int lag = 0; lag < taper.length; lag++) {
            // The smoothstep polynomial with three continuous derivatives.
            double x = Math.clamp((1 - (double) lag / key.endLag) / (1 - key.start), 0, 1);
            taper[lag] = x * x * x * x * (35 + x * (-84 + x * (70 - 20 * x)));
        }
        return key.isTwoSided ? LagSequences.mirror(taper) : taper;
    }
}
