package io.arimadb.coordinator.fragment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.MemoryBudget;
import io.arimadb.rpc.proto.SeriesOrdinals;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TaskSeriesTest {
    private static final byte[] IDS = new byte[500];
    private static final long WORKING_BYTES = 1500;

    private final MemoryBudget budget = new MemoryBudget(9000);
    private final TaskSeries series = new TaskSeries(
            SeriesOrdinals.getDefaultInstance(), purpose -> budget.openReservation("ann", purpose), Duration.ZERO);

    @Test
    void listsBeyondTheShareAreDroppedAndTheirTasksGetAnothersSeries() {
        for (int taskIndex = 0; taskIndex < 100; taskIndex++) {
            series.receiveIds(taskIndex, IDS, WORKING_BYTES);
        }
        assertThat(budget.getReservedBytes()).isEqualTo(3L * IDS.length + WORKING_BYTES);

        List<byte[]> resolvedIds = new ArrayList<>();
        for (int taskIndex = 0; taskIndex < 100; taskIndex++) {
            series.resolveIds(taskIndex, ids -> {
                resolvedIds.add(ids);
                return createSeries(ids);
            });
        }

        assertThat(resolvedIds).hasSize(3);
        assertThat(series.findSeries(99)).hasValue(createSeries(IDS));
        for (int taskIndex = 0; taskIndex < 100; taskIndex++) {
            series.finishTask(taskIndex);
        }
        series.receiveIds(0, IDS, WORKING_BYTES);
        assertThat(budget.getReservedBytes()).isEqualTo(IDS.length);
        series.close();
        series.receiveIds(100, IDS, WORKING_BYTES);
        assertThat(budget.getReservedBytes()).isZero();
    }

    @Test
    void onlyListWaitsForItsMemoryAndIsThenKept() {
        MemoryBudget.Reservation otherWork = budget.chargeBytes("bob", "a test", 8000);
        series.receiveIds(0, IDS, WORKING_BYTES);
        assertThatThrownBy(() -> series.resolveIds(0, TaskSeriesTest::createSeries))
                .hasFieldOrPropertyWithValue("code", ErrorCode.OUT_OF_MEMORY);

        otherWork.close();
        series.resolveIds(0, TaskSeriesTest::createSeries);
        assertThat(budget.getUserBytes("ann")).isEqualTo(IDS.length + WORKING_BYTES);
        otherWork.forceResize(8000);
        series.receiveIds(0, IDS, WORKING_BYTES);
        series.resolveIds(0, TaskSeriesTest::createSeries);

        assertThat(series.findSeries(0)).hasValue(createSeries(IDS));
    }

    private static SeriesOrdinals createSeries(byte[] ids) {
        return SeriesOrdinals.newBuilder().setIds(ByteString.copyFrom(ids)).build();
    }
}
