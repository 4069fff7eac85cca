package io.arimadb.model.regression;

import java.util.List;

/** Computes the {@link FourierTerms} of one period. The values depend on the position alone, bit for bit. Not thread-safe. */
final class FourierValues {
    /** A whole period keeps the terms of each phase, up to this many values. */
    static final int MAX_CACHED_VALUE_COUNT = 1 << 16;

    private final double period;
    private final List<FourierTerms.Term> terms;

    /** Empty if the terms are not kept. */
    private final double[][] valuesByPhase;

    private final double[] buffer;

    /** {@code terms} have one period, and ascending harmonics. */
    FourierValues(List<FourierTerms.Term> terms) {
        this.terms = terms;
        period = terms.getFirst().period();
        boolean isCached = period == Math.rint(period) && period * terms.size() <= MAX_CACHED_VALUE_COUNT;
        valuesByPhase = new double[isCached ? (int) period : 0][0];
        buffer = new double[terms.size()];
    }

    /** Returns the terms at {@code position} intervals. The array is valid until the next call. */
    double[] getValues(long position) {
        if (valuesByPhase.length == 0) {
            double phase = (double) position % period;
            return computeValues(phase < 0 ? phase + period : phase, buffer);
        }
        int phase = Math.floorMod(position, valuesByPhase.length);
        if (valuesByPhase[phase].length == 0) {
            valuesByPhase[phase] = computeValues(phase, new double[terms.size()]);
        }
        return valuesByPhase[phase];
    }

    private double[] computeValues(double phase, double[] values) {
        double angle = 2 * Math.PI * phase / period;
        double firstSine = StrictMath.sin(angle);
        double firstCosine = StrictMath.cos(angle);
        double sine = firstSine;
        double cosine = firstCosine;
        for (int i = 0, harmonic = 1; i < values.length; i++) {
            FourierTerms.Term term = terms.get(i);
            for (; harmonic < term.harmonic(); harmonic++) {
                double nextSine = sine * firstCosine + cosine * firstSine;
                cosine = cosine * firstCosine - sine * firstSine;
                sine = nextSine;
            }
            values[i] = term.isSine() ? sine : cosine;
        }
        return values;
    }
}
