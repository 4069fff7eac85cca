package io.arimadb.coordinator.maintenance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import org.junit.jupiter.api.Test;

class BatchSizerTest {
    private static final long MIB = 1 << 20;
    private static final int FAST_ID = 1;
    private static final int SLOW_ID = 2;

    private static final int SOURCE_COUNT = 64;

    private final BatchSizer sizer = new BatchSizer(2048 * MIB, 2);

    @Test
    void shrinksTheBatchesTowardsTheEnd() {
        assertThat(sizer.getBatchBytes(FAST_ID, 1, SOURCE_COUNT)).isEqualTo(64 * MIB);
        sortBytes(FAST_ID, 1920 * MIB);
        assertThat(sizer.getBatchBytes(FAST_ID, 1, SOURCE_COUNT)).isBetween(32 * MIB, 63 * MIB);
        sortBytes(FAST_ID, 120 * MIB);
        assertThat(sizer.getBatchBytes(FAST_ID, 1, SOURCE_COUNT)).isEqualTo(16 * MIB);
        assertThat(sizer.getBatchBytes(FAST_ID, 1, 1)).isEqualTo(4 * MIB);
    }

    @Test
    void dividesTheFirstBatchesBetweenTheCores() {
        BatchSizer smallSizer = new BatchSizer(640 * MIB, 2);

        assertThat(smallSizer.getBatchBytes(FAST_ID, 1, 1)).isEqualTo(40 * MIB);
        assertThat(smallSizer.getBatchBytes(FAST_ID, 4, 1)).isEqualTo(10 * MIB);
    }

    @Test
    void givesASlowWorkerNoSecondBatchNearTheEnd() {
        sortBytes(FAST_ID, 1880 * MIB);
        sortBytes(SLOW_ID, 128 * MIB);
        assertThat(sizer.hasRoom(SLOW_ID, 1)).isTrue();
        sizer.startBatch(FAST_ID, 16 * MIB);
        sizer.startBatch(SLOW_ID, 16 * MIB);
        assertThat(sizer.hasRoom(SLOW_ID, 1)).isFalse();
        assertThat(sizer.hasRoom(FAST_ID, 1)).isTrue();
        sizer.startBatch(FAST_ID, 16 * MIB);
        assertThat(sizer.hasRoom(FAST_ID, 1)).isFalse();
    }

    @Test
    void helperTakesWhatLetsBothWorkersFinishTogether() {
        sortBytes(FAST_ID, 1024 * MIB);
        sizer.startBatch(SLOW_ID, 16 * MIB);

        // With the assumption of average speed, the helper counts as twice as fast.
        assertThat(sizer.getHelpBytes(FAST_ID, SLOW_ID, 74 * MIB, SOURCE_COUNT)).isCloseTo(60 * MIB, within(1024L));
        sizer.startBatch(FAST_ID, 200 * MIB);
        assertThat(sizer.getHelpBytes(FAST_ID, SLOW_ID, 64 * MIB, SOURCE_COUNT)).isZero();
    }

    @Test
    void batchHasAtMostAQuarterOfAnEqualShare() {
        BatchSizer smallSizer = new BatchSizer(200 * MIB, 2);
        smallSizer.startBatch(FAST_ID, 10 * MIB);
        smallSizer.endBatch(FAST_ID, 10 * MIB, 10 * MIB);

        assertThat(smallSizer.getBatchBytes(FAST_ID, 1, 1)).isEqualTo(25 * MIB);
    }

    @Test
    void helperExceedsItsLimitOnlyOnceHalfOfTheWorkersAreIdle() {
        BatchSizer largeSizer = new BatchSizer(400 * MIB, 4);
        List.of(SLOW_ID, 3, 4).forEach(workerId -> largeSizer.startBatch(workerId, 20 * MIB));
        largeSizer.startBatch(FAST_ID, 100 * MIB);
        largeSizer.endBatch(FAST_ID, 100 * MIB, 100 * MIB);
        assertThat(largeSizer.getHelpBytes(FAST_ID, SLOW_ID, 80 * MIB, 1)).isEqualTo(20 * MIB);

        largeSizer.startBatch(FAST_ID, 20 * MIB);
        largeSizer.endBatch(FAST_ID, 20 * MIB, 20 * MIB);
        assertThat(largeSizer.getHelpBytes(FAST_ID, SLOW_ID, 60 * MIB, 1)).isZero();

        largeSizer.endBatch(3, 20 * MIB, 20 * MIB);
        assertThat(largeSizer.getHelpBytes(FAST_ID, SLOW_ID, 60 * MIB, 1)).isCloseTo(55 * MIB, within(1024L));
    }

    @Test
    void mostWorkersAreIdleOnceAQuarterHaveBatches() {
        BatchSizer largeSizer = new BatchSizer(2048 * MIB, 8);
        List.of(1, 1, 2, 3).forEach(workerId -> largeSizer.startBatch(workerId, MIB));

        largeSizer.endBatch(1, MIB, MIB);
        assertThat(largeSizer.areMostWorkersIdle()).isFalse();
        largeSizer.endBatch(1, MIB, MIB);
        assertThat(largeSizer.areMostWorkersIdle()).isTrue();
        assertThat(sizer.areMostWorkersIdle()).isFalse();
    }

    private void sortBytes(int workerId, long byteCount) {
        sizer.startBatch(workerId, byteCount);
        sizer.endBatch(workerId, byteCount, byteCount);
    }
}
