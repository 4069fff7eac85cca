package io.arimadb.coordinator.fit;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.coordinator.catalog.Search;
import io.arimadb.coordinator.layout.SeriesDescriptor;
import io.arimadb.model.Order;
import io.arimadb.model.draw.GapSampler;
import io.arimadb.model.plan.PlannedReadings;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.readings.SeriesColumns;
import io.arimadb.model.readings.TimeGrid;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.SearchDefinition;
import io.arimadb.rpc.proto.StoredFit;
import io.arimadb.rpc.proto.TimeGridMessage;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.pcollections.TreePMap;

/** A search that spans an upgrade never ranks fits of different values together. */
class ResolvedOptionsTest {
    private static final StoredFit FIT = StoredFit.newBuilder()
            .setRowCount(1000)
            .setGapCount(3)
            .setOnGap("DRAW")
            .setGrid(TimeGridMessage.getDefaultInstance())
            .setDrawVersion(GapSampler.VERSION)
            .build();
    private static final StoredFit EARLIER_FIT =
            FIT.toBuilder().clearDrawVersion().build();

    @Test
    void refusesAFitOnOtherDrawnValues() {
        assertThatThrownBy(() -> resumeAfter(EARLIER_FIT).checkSameRows(FIT))
                .hasMessageContainingAll("draws other values for its 3 gaps", "submit the search again");
    }

    @Test
    void refusesAFitOnAnotherGrid() {
        assertThatThrownBy(() -> resumeAfter(
                                EARLIER_FIT.toBuilder().clearGapCount().build())
                        .checkSameRows(FIT))
                .hasMessageContaining("on 1000 rows with 0 gaps");
    }

    /** Of two rows near one grid time, another phase keeps the other. */
    @Test
    void refusesAFitWithEqualCountsOnAnotherPhase() {
        StoredFit earlier =
                FIT.toBuilder().setWarning("time 7 is off the interval").build();
        StoredFit fit = earlier.toBuilder()
                .setGrid(TimeGridMessage.newBuilder().setPhase(5))
                .build();

        assertThatThrownBy(() -> resumeAfter(earlier).checkSameRows(fit))
                .hasMessageContainingAll("another time grid", "submit the search again");
    }

    @Test
    void acceptsAFitOnTheSameValues() {
        assertThatCode(() -> {
                    resumeAfter(FIT).checkSameRows(FIT);
                    resumeAfter(EARLIER_FIT.toBuilder().clearGapCount().build())
                            .checkSameRows(FIT.toBuilder().clearGapCount().build());
                })
                .doesNotThrowAnyException();
    }

    /** Release 0.5.2 inferred Berlin's zone from its summer midnights. */
    @Test
    void refusesRowsWhoseZoneAnEarlierReleaseGuessed() {
        SeriesDescriptor series =
                resumeAfter(FIT).resolveSeries(SeriesDescriptor.of("t", "value"), 2, Order.of(2, 0, 0));
        long day = TimeGrid.MICROS_PER_DAY;
        SeriesColumns columns = new SeriesColumns(SeriesColumns.KeyType.TIMESTAMPTZ, Long::toString, List.of());
        LongFunction<PlannedReadings> planner = hour -> PlannedReadings.create(
                new Readings(
                        LongStream.range(19_820, 19_920)
                                .map(index -> index * day + hour * day / 24)
                                .toArray(),
                        new double[100],
                        100),
                series.toRowOptions(),
                columns);

        assertThatThrownBy(() -> planner.apply(22)).hasMessageContaining("set time_zone");
        assertThatCode(() -> planner.apply(0)).doesNotThrowAnyException();
    }

    private static ResolvedOptions resumeAfter(StoredFit completeFit) {
        SearchDefinition definition = SearchDefinition.newBuilder()
                .addAllOrders(List.of("(1,0,0)", "(2,0,0)"))
                .addAllResolvedOnGap(List.of("DRAW", "DRAW"))
                .build();
        FitOutcome outcome = FitOutcome.newBuilder()
                .setFitId(1)
                .setResult(completeFit.toByteString())
                .build();
        return new ResolvedOptions(new Search(1, 1, definition, 1, 0, TreePMap.singleton(1L, outcome)));
    }
}
