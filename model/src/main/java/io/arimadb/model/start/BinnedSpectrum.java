package io.arimadb.model.start;

import com.google.common.math.IntMath;
import io.arimadb.model.ModelSpec;
import io.arimadb.model.Order;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.StatisticKey;
import io.arimadb.model.summary.Differencing;
import io.arimadb.model.summary.LagSequences;
import io.arimadb.model.summary.Periodogram;
import java.util.Arrays;
import java.util.List;

/**
 * The periodogram of a differenced series, added up in a table on whose cells the gain of every filter is nearly constant. A row is a band
 * of frequencies, which determines the gain of the plain factor. A column is a band of phases between two seasonal harmonics, which
 * determines that of the seasonal factors. Bands narrow geometrically towards frequency 0 and towards the harmonics, where roots
 * approach the unit circle. Immutable.
 */
final class BinnedSpectrum {
    /** Both dimensions of the table are padded to a multiple of this. */
    static final int ALIGNMENT = 32;

    /** Shorter series are cheap to evaluate, and their first rows matter more. */
    private static final int MIN_ROW_COUNT = 4096;

    private static final int MAX_ROW_COUNT = 1 << 18;
    private static final int MIN_SEASON_COUNT = 16;

    /** The longest period in units of the greatest common divisor of all. */
    private static final int MAX_PERIOD_RATIO = 8;

    private static final int MAX_DEGREE = 8;
    private static final int PLAIN_BAND_COUNT = 256;
    private static final int SEASONAL_BAND_COUNT = 64;
    private static final int PHASE_BAND_COUNT = 16;

    /** An octave of the narrow bands has two to the power of this many. */
    private static final int OCTAVE_BITS = 2;

    /** The narrow bands of the longest series, with the padding. */
    private static final int MAX_EXTRA_BAND_COUNT = 64 + ALIGNMENT;

    private final double[] byRows;
    private final double[] byColumns;
    private final Harmonics rowHarmonics;
    private final List<Harmonics> columnHarmonics;

    /** The cosines and sines of each band's mean angle times 0 to {@link #MAX_DEGREE}. */
    record Harmonics(double[][] cosines, double[][] sines) {
        static Harmonics of(double[] angles, int factor) {
            double[][] cosines = new double[MAX_DEGREE + 1][angles.length];
            double[][] sines = new double[MAX_DEGREE + 1][angles.length];
            for (int band = 0; band < angles.length; band++) {
                double cosine = StrictMath.cos(factor * angles[band]);
                double sine = StrictMath.sin(factor * angles[band]);
                cosines[0][band] = 1;
                for (int degree = 1; degree <= MAX_DEGREE; degree++) {
                    cosines[degree][band] = cosines[degree - 1][band] * cosine - sines[degree - 1][band] * sine;
                    sines[degree][band] = sines[degree - 1][band] * cosine + cosines[degree - 1][band] * sine;
                }
            }
            return new Harmonics(cosines, sines);
        }
    }

    private record CacheKey(Differencing differencing, List<Integer> periods, boolean isCentered)
            implements StatisticKey {
        @Override
        public long estimateBytes() {
            long rowCount = (periods.isEmpty() ? PLAIN_BAND_COUNT : SEASONAL_BAND_COUNT) + MAX_EXTRA_BAND_COUNT;
            long columnCount =
                    periods.isEmpty() ? 0 : (long) getPeriodRatio(periods) * (PHASE_BAND_COUNT + MAX_EXTRA_BAND_COUNT);
            return Double.BYTES
                    * (2 * rowCount * (1 + columnCount)
                            + 2 * (MAX_DEGREE + 1) * (rowCount + periods.size() * columnCount));
        }

        @Override
        public boolean dependsOnChunks() {
            return false;
        }
    }

    /** Maps a distance from 0 to its band, whose width is a power of two between two limits. */
    private record Bands(int minShift, int maxShift, int range) {
        static Bands of(int range, int minWidth, int wideCount) {
            int maxShift = Integer.numberOfTrailingZeros(range / wideCount);
            return new Bands(Math.min(maxShift, getLog2(minWidth)), maxShift, range);
        }

        int findBand(int distance) {
            int shift = Math.clamp(getLog2(distance | 1) - OCTAVE_BITS, minShift, maxShift);
            return ((shift - minShift) << OCTAVE_BITS) + (distance >> shift);
        }

        int getCount() {
            return findBand(range - 1) + 1;
        }

        private static int getLog2(int value) {
            return Integer.SIZE - 1 - Integer.numberOfLeadingZeros(value);
        }
    }

    /** An angle of pi is {@code halfTurn} units, so the frequencies of {@code powers} are the odd numbers. */
    private BinnedSpectrum(double[] powers, List<Integer> periods) {
        int halfTurn = 2 * powers.length;
        boolean isSeasonal = !periods.isEmpty();
        int period = isSeasonal ? periods.getLast() : 0;
        int periodRatio = isSeasonal ? getPeriodRatio(periods) : 1;
        Bands rows = Bands.of(halfTurn, 4, isSeasonal ? SEASONAL_BAND_COUNT : PLAIN_BAND_COUNT);
        Bands phases = Bands.of(halfTurn, Math.max(1, 2 * period), PHASE_BAND_COUNT);
        int phaseCount = phases.getCount();
        double[] rowAngles = new double[alignCount(rows.getCount())];
        double[] columnAngles = new double[isSeasonal ? alignCount(periodRatio * phaseCount) : 1];
        byRows = new double[rowAngles.length * columnAngles.length];
        // The seasonal gains repeat after this many units of the longest period's angle, and are even.
        int cycle = 2 * halfTurn * periodRatio;
        for (int index = 0, angle = period; index < powers.length; index++) {
            int row = rows.findBand(2 * index + 1);
            int phase = Math.min(Math.min(angle, cycle - angle), cycle / 2 - 1);
            int halfTurnIndex = phase >> Integer.numberOfTrailingZeros(halfTurn);
            int distance = (halfTurnIndex % 2 == 0 ? phase : ~phase) & (halfTurn - 1);
            int column = halfTurnIndex * phaseCount + phases.findBand(distance);
            byRows[row * columnAngles.length + column] += powers[index];
            rowAngles[row] += powers[index] * (2 * index + 1);
            columnAngles[column] += powers[index] * phase;
            angle += 2 * period;
            angle -= angle < cycle ? 0 : cycle;
        }
        byColumns = new double[byRows.length];
        for (int row = 0; row < rowAngles.length; row++) {
            for (int column = 0; column < columnAngles.length; column++) {
                byColumns[column * rowAngles.length + row] = byRows[row * columnAngles.length + column];
            }
        }
        convertToMeans(rowAngles, byRows, Math.PI / halfTurn);
        convertToMeans(columnAngles, byColumns, Math.PI / halfTurn / periodRatio);
        rowHarmonics = Harmonics.of(rowAngles, 1);
        columnHarmonics = periods.stream()
                .map(factorPeriod -> Harmonics.of(columnAngles, factorPeriod * periodRatio / period))
                .toList();
    }

    static boolean supportsOrder(ChunkedSeries series, Order order) {
        long rowCount = series.getRowCount() - order.getDifferencingLag();
        List<Integer> periods = listSeasonalPeriods(order);
        return rowCount > MIN_ROW_COUNT
                && rowCount <= MAX_ROW_COUNT
                && order.factors().stream().allMatch(factor -> Math.max(factor.p(), factor.q()) <= MAX_DEGREE)
                && (periods.isEmpty()
                        || (getPeriodRatio(periods) <= MAX_PERIOD_RATIO
                                && rowCount >= (long) MIN_SEASON_COUNT * periods.getLast()));
    }

    /** Returns the table that all orders with the differences and periods of {@code spec} share. A mean is removed if it is fitted. */
    static BinnedSpectrum of(ChunkedSeries series, ModelSpec spec) {
        CacheKey key = new CacheKey(Differencing.of(spec.order()), listSeasonalPeriods(spec.order()), spec.hasMean());
        int rowCount = (int) series.getRowCount();
        return series.memoize(
                key,
                BinnedSpectrum.class,
                () -> series.callWithMemory(
                        "a periodogram",
                        Double.BYTES * (2L * rowCount + Periodogram.estimateDoubleCount(rowCount)),
                        () -> {
                            double[] values = key.differencing.apply(series.readValues(0, rowCount));
                            double center =
                                    key.isCentered ? LagSequences.sum(values, 0, values.length) / values.length : 0;
                            return new BinnedSpectrum(Periodogram.compute(values, center), key.periods);
                        }));
    }

    /** Returns the powers, one row after another. */
    double[] getPowersByRows() {
        return byRows;
    }

    double[] getPowersByColumns() {
        return byColumns;
    }

    /** Returns the angles of the rows for factor 0, and otherwise those of the columns, times the factor's period. */
    Harmonics getHarmonics(int factorIndex) {
        return factorIndex == 0 ? rowHarmonics : columnHarmonics.get(factorIndex - 1);
    }

    /** Divides each band's weighted sum by its power. An empty band gets an angle at which no usual filter has a pole. */
    private static void convertToMeans(double[] angles, double[] powersByBands, double unit) {
        int length = powersByBands.length / angles.length;
        Arrays.setAll(angles, band -> {
            double power = LagSequences.sum(powersByBands, band * length, (band + 1) * length);
            return power > 0 ? unit * angles[band] / power : 1;
        });
    }

    private static List<Integer> listSeasonalPeriods(Order order) {
        return order.factors().stream().skip(1).map(Order.Factor::period).toList();
    }

    private static int getPeriodRatio(List<Integer> periods) {
        return periods.getLast() / periods.stream().reduce(0, IntMath::gcd);
    }

    private static int alignCount(int count) {
        return Math.ceilDiv(count, ALIGNMENT) * ALIGNMENT;
    }
}
