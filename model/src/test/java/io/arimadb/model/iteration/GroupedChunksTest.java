package io.arimadb.model.iteration;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.model.Order;
import io.arimadb.model.kernel.DerivativeOrder;
import io.arimadb.model.kernel.Recurrence;
import io.arimadb.model.kernel.RecurrenceTask;
import io.arimadb.model.kernel.RecurrenceTask.Seeding;
import io.arimadb.model.series.LocalSeries;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GroupedChunksTest {
    @ParameterizedTest
    @CsvSource({"'(5,2,3)', 1", "'(0,0,0)(0,0,1)[12]', 8"})
    void onlyLargeStatesOfFiftyThousandChunksAreGrouped(String text, int groupLength) {
        Order order = Order.parse(text);
        LocalSeries series = LocalSeries.of(new double[50_000], 50_000);
        Recurrence recurrence =
                new Recurrence(order, new double[order.getCoefficientCount()], DerivativeOrder.GRADIENT);
        RecurrenceTask task = RecurrenceTask.of(recurrence, series.getRowCount(), Seeding.LANES);

        assertThat(GroupedChunks.chooseGroupLength(series, task)).isEqualTo(groupLength);
    }
}
