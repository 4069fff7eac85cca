package io.arimadb.model.series;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.arimadb.model.FitListener;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FitPhase;
import io.arimadb.model.Order;
import io.arimadb.model.TestSeries;
import io.arimadb.model.estimator.Estimator;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class ReferencePhaseTest {
    private static final int ROW_COUNT = 2000;

    /** Only a pass on the reference chunk reads all rows at once. */
    @Test
    void passesOnTheReferenceChunksAreInTheIteratingPhase() {
        Order order = Order.parse("(2,0,0)");
        SeriesRows rows =
                GapRule.of(order).fillGaps(TestSeries.removeRuns(TestSeries.simulateAr1(ROW_COUNT, 1), 200, 2, 1));
        AtomicReference<FitPhase> phase = new AtomicReference<>(FitPhase.SUMMARIZING);
        Multiset<FitPhase> passPhases = ConcurrentHashMultiset.create();
        LocalSeries source = LocalSeries.of(rows, 1);
        LocalSeries.RowReader reader = (firstRowIndex, count) -> {
            passPhases.add(phase.get(), count == ROW_COUNT ? 1 : 0);
            return source.readRows(firstRowIndex, count);
        };

        Estimator.fit(
                new LocalSeries(reader, new int[] {ROW_COUNT / 2, ROW_COUNT / 2}, source.getFilledRowCount(), false),
                order,
                FitOptions.DEFAULT,
                new FitListener() {
                    @Override
                    public void onPhase(FitPhase newPhase) {
                        phase.set(newPhase);
                    }
                });

        assertThat(passPhases.count(FitPhase.ITERATING)).isGreaterThan(1);
    }
}
