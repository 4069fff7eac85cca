package io.arimadb.model.generator;

import static io.arimadb.model.generator.RandomSequence.mixBits;
import static io.arimadb.model.generator.RandomSequence.toUnitInterval;

/** Marsaglia and Tsang's ziggurat method as a pure function of 64 random bits, using only StrictMath. */
final class Ziggurat {
    private static final int LAYER_COUNT = 1024;
    /** The start of the tail and the area of a layer for which the layers exactly cover exp(-x^2 / 2). */
    private static final double TAIL_START = 4.038849846109505;

    private static final double LAYER_AREA = 0.0012263246463530852;
    private static final double[] LAYER_WIDTHS = new double[LAYER_COUNT + 1];
    private static final double[] LAYER_BOTTOMS = new double[LAYER_COUNT + 1];

    static {
        LAYER_WIDTHS[0] = LAYER_AREA / computeDensity(TAIL_START);
        double width = TAIL_START;
        for (int layer = 1; layer < LAYER_COUNT; layer++) {
            LAYER_WIDTHS[layer] = width;
            LAYER_BOTTOMS[layer] = computeDensity(width);
            width = StrictMath.sqrt(-2 * StrictMath.log(LAYER_BOTTOMS[layer] + LAYER_AREA / width));
        }
        LAYER_BOTTOMS[LAYER_COUNT] = 1;
    }

    private Ziggurat() {}

    /** Returns a standard normal value. The low 10 bits choose the layer, and the high 53 the position in it. */
    static double toGaussian(long bits) {
        int layer = (int) bits & (LAYER_COUNT - 1);
        double candidate = (double) (bits >> 11) * 0x1p-52 * LAYER_WIDTHS[layer];
        return Math.abs(candidate) < LAYER_WIDTHS[layer + 1] ? candidate : sampleEdge(mixBits(bits), layer, candidate);
    }

    private static double sampleEdge(long bits, int layer, double candidate) {
        if (layer == 0) {
            return Math.copySign(sampleTail(bits), candidate);
        }
        double height = LAYER_BOTTOMS[layer] + toUnitInterval(bits) * (LAYER_BOTTOMS[layer + 1] - LAYER_BOTTOMS[layer]);
        return height < computeDensity(candidate) ? candidate : toGaussian(mixBits(bits));
    }

    private static double sampleTail(long bits) {
        long nextBits = mixBits(bits);
        double excess = -StrictMath.log(toUnitInterval(bits)) / TAIL_START;
        boolean isAccepted = -2 * StrictMath.log(toUnitInterval(nextBits)) > excess * excess;
        return isAccepted ? TAIL_START + excess : sampleTail(mixBits(nextBits));
    }

    private static double computeDensity(double x) {
        return StrictMath.exp(-x * x / 2);
    }
}
