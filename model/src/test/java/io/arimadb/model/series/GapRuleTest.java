package io.arimadb.model.series;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.arimadb.model.Order;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GapRuleTest {
    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {"(2,2,1); 256", "(0,3,1); 64", "(0,1,1)(0,1,1)[12]; 256", "(1,0,1)(0,1,1)[48]; 384"})
    void longGapLengthDependsOnOrder(String order, int maxShortLength) {
        GapRule rule = GapRule.of(Order.parse(order));

        assertThat(rule.getCode(maxShortLength)).isEqualTo(RowMask.MISSING);
        assertThat(rule.getRowCount(maxShortLength)).isEqualTo(maxShortLength);
        assertThat(rule.getCode(maxShortLength + 1)).isEqualTo(RowMask.LONG_GAP);
        // A driver infers from equal totals that a series has no long gap.
        assertThat(IntStream.rangeClosed(maxShortLength + 1, 100_000))
                .allMatch(missingCount -> rule.getRowCount(missingCount) < missingCount);
    }

    @Test
    void longGapHasBoundedRowCountAndKeepsItsPhase() {
        GapRule rule = GapRule.of(Order.parse("(0,0,1)(0,1,1)[48]"));

        for (long missingCount : new long[] {385, 1000, 123_456_789, Long.MAX_VALUE}) {
            assertThat(rule.getRowCount(missingCount)).isBetween(16, 256 + 47);
            assertThat((missingCount - rule.getRowCount(missingCount)) % 48).isZero();
        }
    }

    @Test
    void plainOrderGetsStraightLines() {
        SeriesRows rows = GapRule.of(Order.of(1, 0, 0)).fillGaps(new double[] {1, Double.NaN, Double.NaN, 7, 2});

        assertThat(rows.values()).containsExactly(1, 3, 5, 7, 2);
        assertThat(rows.mask()).containsExactly(0, 1, 1, 0, 0);
    }

    @Test
    void seasonalOrderGetsPreviousSeason() {
        double[] complete =
                IntStream.range(0, 100).mapToDouble(i -> Math.pow(i % 7, 2)).toArray();
        double[] readings = complete.clone();
        Arrays.fill(readings, 20, 23, Double.NaN);
        Arrays.fill(readings, 50, 80, Double.NaN);

        SeriesRows rows = GapRule.of(Order.parse("(0,0,0)(0,1,0)[7]")).fillGaps(readings);

        assertThat(rows.values()).containsExactly(complete, within(1e-12));
        assertThat(rows.toMarkedValues()).isEqualTo(readings);
    }

    @Test
    void chunksAndHistoriesKeepMask() {
        double[] readings = IntStream.range(0, 1003)
                .mapToDouble(i -> i % 5 == 3 || i / 300 == 1 ? Double.NaN : i)
                .toArray();
        SeriesRows rows = GapRule.of(Order.of(1, 1, 1)).fillGaps(readings);

        LocalSeries series = LocalSeries.of(rows, 7);

        assertThat(series.getRowCount()).isEqualTo(1003 - 300 + 17);
        assertThat(series.getFilledRowCount()).isEqualTo(140 + 17);
        for (int start = 0; start < 600; start += 13) {
            assertThat(series.readRows(start, 120))
                    .usingRecursiveComparison()
                    .isEqualTo(rows.slice(start, start + 120));
        }
    }
}
