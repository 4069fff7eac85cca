package io.arimadb.coordinator.pass;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.model.Order;
import io.arimadb.model.kernel.DerivativeOrder;
import io.arimadb.model.kernel.Recurrence;
import io.arimadb.model.kernel.RecurrenceTask;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.summary.Differencing;
import io.arimadb.model.summary.SummaryTask;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PassSizeTest {
    @ParameterizedTest
    @CsvSource({"1024, 2862", "16384, 2862", "262144, 358"})
    void onlyLongSumsAreSplitIntoWindows(int lagCount, int expectedWindowLength) {
        long targetBytes = 400 << 20;
        ChunkTask task = new SummaryTask(Differencing.NONE, lagCount, 0, null);

        PassSize size = PassSize.estimate(task, List.of(), 2862, 100, targetBytes);

        assertThat(size.windowLength()).isEqualTo(expectedWindowLength);
        assertThat(size.byteCount()).isBetween((long) lagCount * Double.BYTES, targetBytes);
    }

    @Test
    void longHistoriesOfAnEvaluationLeaveAllWorkersRunning() {
        Recurrence recurrence =
                new Recurrence(Order.parse("(0,1,1)[336]"), new double[] {-0.94}, DerivativeOrder.GRADIENT);
        ChunkTask task = RecurrenceTask.of(recurrence, 3_000_000_000L, RecurrenceTask.Seeding.CHUNKS);

        PassSize size = PassSize.estimate(task, List.of(), 5033, 100, 100 << 20);

        assertThat(size.windowLength()).isEqualTo(5033);
        assertThat(size.byteCount()).isBetween(16L << 20, 20L << 20);
    }
}
