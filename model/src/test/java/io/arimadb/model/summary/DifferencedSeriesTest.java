package io.arimadb.model.summary;

import static io.arimadb.model.TestSeries.simulateArma22;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.arimadb.model.Order;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.GapRule;
import io.arimadb.model.series.LocalSeries;
import io.arimadb.model.series.RowMask;
import io.arimadb.model.series.SeriesRows;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DifferencedSeriesTest {
    private static final int READING_COUNT = 100_000;

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {"(0,1,1); 1", "(0,1,1); 7", "(0,2,1); 3", "(0,1,1)(0,1,1)[24]; 5", "(0,0,1)(0,1,1)[7]; 90"})
    void summariesHaveTheBitsOfTheStoredDifferences(String orderText, int chunkCount) {
        Order order = Order.parse(orderText);
        SegmentDifferences differences = new SegmentDifferences(Differencing.of(order), GapRule.of(order));
        SeriesRows rows = createRows(differences.rule(), chunkCount);
        double[] expected = computeDifferences(rows, differences);

        ChunkedSeries series = new DifferencedSeries(LocalSeries.of(rows, chunkCount), differences);

        double[] actual = series.readValues(0, rows.getRowCount());
        double mean = actual[0];
        double expectedMean =
                DoubleStream.of(expected).filter(Double::isFinite).average().orElseThrow();
        assertThat(mean).isCloseTo(expectedMean, within(1e-12));
        Arrays.setAll(expected, row -> Double.isNaN(expected[row]) ? mean : expected[row]);
        assertThat(Arrays.mismatch(actual, expected)).isEqualTo(-1);
        ChunkedSeries stored = LocalSeries.of(expected, chunkCount);
        for (int lagCount : SeriesSummary.LEVELS.subList(0, 2)) {
            assertThat(SeriesSummary.of(series, Differencing.NONE, lagCount).getProducts())
                    .isEqualTo(SeriesSummary.of(stored, Differencing.NONE, lagCount)
                            .getProducts());
        }
    }

    /** The first half has short and long gaps, with segments of 1 to 16,384 readings. The second half is complete. */
    private static SeriesRows createRows(GapRule rule, long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        double[] readings = simulateArma22(READING_COUNT, 1);
        Arrays.setAll(readings, row -> readings[row] + 0.5 * row);
        for (int row = 100; row < READING_COUNT / 2; row += 1 << random.nextInt(15)) {
            int gapLength = random.nextBoolean() ? random.nextInt(1, 5) : rule.maxShortLength() + random.nextInt(1, 99);
            Arrays.fill(readings, row, row + gapLength, Double.NaN);
            row += gapLength;
        }
        return rule.fillGaps(readings);
    }

    /** Returns NaN for each difference that reads a row of a long gap, a row of another segment, or a gap in a segment's first season. */
    private static double[] computeDifferences(SeriesRows rows, SegmentDifferences differences) {
        double[] values = rows.values().clone();
        int[] segmentStarts = new int[values.length];
        int period = differences.rule().period();
        for (int row = 0, segmentStart = 0, gapStart = 0; row < values.length; row++) {
            if (rows.isReading(row)) {
                gapStart = row + 1;
            } else if (rows.getCode(row) == RowMask.LONG_GAP) {
                segmentStart = row + 1;
            } else if (period > 1 && gapStart - segmentStart <= period) {
                values[row] = Double.NaN;
            }
            segmentStarts[row] = segmentStart;
        }
        int lag = differences.differencing().getLag();
        double[] applied = differences.differencing().apply(values);
        Arrays.setAll(values, row -> row - lag < segmentStarts[row] ? Double.NaN : applied[row - lag]);
        return values;
    }
}
