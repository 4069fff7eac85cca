package io.arimadb.model.readings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.model.gaps.RowOptions;
import io.arimadb.model.plan.PreparedSeries;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadingsTest {
    private static final Readings IRREGULAR =
            new Readings(new long[] {10, 20, 20, 20, 50, 60, 80}, new double[] {1, 6, 1, 2, 9, 7, 5}, 7);

    @Test
    void resolvesDuplicatesAndGaps() {
        assertThat(toSeries(IRREGULAR, OnDuplicate.MEAN, OnGap.INTERPOLATE).values())
                .containsExactly(1, 3, 5, 7, 9, 7, 6, 5);
        assertThat(toSeries(IRREGULAR, OnDuplicate.MIN, OnGap.IGNORE).values()).containsExactly(1, 1, 9, 7, 5);
        PreparedSeries series = toSeries(IRREGULAR, OnDuplicate.MAX, OnGap.IGNORE);
        assertThat(series.values()).containsExactly(1, 6, 9, 7, 5);
        assertThat(series.gapCount()).isEqualTo(2);
        assertThat(series.keys()).containsExactly(10, 20, 50, 60, 80);
        assertThat(series.plan().grid().getKeyAfter(80, 1)).isEqualTo(90);
    }

    @Test
    void namesTheFirstDefectItsCountAndTheOption() {
        assertThatThrownBy(() -> toSeries(IRREGULAR, OnDuplicate.ERROR, OnGap.IGNORE))
                .hasMessageContainingAll("duplicate time 20", "1 duplicated", "on_duplicate");
        assertThatThrownBy(() -> toSeries(IRREGULAR, OnDuplicate.MEAN, OnGap.ERROR))
                .hasMessageContainingAll("gap after time 20", "2 gaps and 3 missing", "on_gap");
        var withNan = new Readings(new long[] {1, 2, 2}, new double[] {1, 2, Double.NaN}, 3);
        assertThatThrownBy(() -> toSeries(withNan, OnDuplicate.MIN, OnGap.IGNORE))
                .hasMessageContainingAll("NaN", "at time 2");
    }

    @Test
    void ignoresDefectsOutsideTheTimeRange() {
        var options = new RowOptions(21, 60, OnDuplicate.ERROR, OnGap.ERROR);
        assertThat(PreparedSeries.create(IRREGULAR, options, Long::toString).values())
                .containsExactly(9, 7);
    }

    @Test
    void monthsOfUnequalLengthAreNotGaps() {
        var monthly = new Readings(new long[] {0, 31, 59, 90, 151}, new double[] {1, 2, 3, 4, 6}, 5);
        assertThat(toSeries(monthly, OnDuplicate.ERROR, OnGap.INTERPOLATE).values())
                .containsExactly(1, 2, 3, 4, 5, 6);
        var options = new RowOptions(0, 151, OnDuplicate.ERROR, OnGap.INTERPOLATE);
        var columns = new SeriesColumns(SeriesColumns.KeyType.DATE, Long::toString, List.of());
        assertThat(PreparedSeries.create(monthly, options, columns).values()).containsExactly(1, 2, 3, 4, 5, 6);
    }

    @Test
    void refusesToInterpolateMostOfASeries() {
        var sparse = new Readings(new long[] {Long.MIN_VALUE, 1, 2, 3, 4, 5, 6, Long.MAX_VALUE}, new double[8], 8);
        assertThatThrownBy(() -> toSeries(sparse, OnDuplicate.ERROR, OnGap.INTERPOLATE))
                .hasMessageContaining("at most half");
    }

    private static PreparedSeries toSeries(Readings readings, OnDuplicate onDuplicate, OnGap onGap) {
        return PreparedSeries.create(
                readings, new RowOptions(Long.MIN_VALUE, Long.MAX_VALUE, onDuplicate, onGap), Long::toString);
    }
}
