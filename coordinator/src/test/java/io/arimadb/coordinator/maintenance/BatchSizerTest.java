package io.arimadb.coordinator.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BatchSizerTest {
    private static final long MIB = 1 << 20;
    private static final int FAST_ID = 1;
    private static final int SLOW_ID = 2;

    private final BatchSizer sizer = new BatchSizer(2048 * MIB, 2);

    @Test
    void growsAndThenShrinksTheBatches() {
        assertThat(sizer.getBatchBytes(FAST_ID)).isEqualTo(32 * MIB);
        sortBytes(FAST_ID, 32 * MIB);
        assertThat(sizer.getBatchBytes(FAST_ID)).isEqualTo(64 * MIB);
        sortBytes(FAST_ID, 2000 * MIB);
        assertThat(sizer.getBatchBytes(FAST_ID)).isEqualTo(16 * MIB);
    }

    @Test
    void givesASlowWorkerNoSecondBatchNearTheEnd() {
        sortBytes(FAST_ID, 1800 * MIB);
        sortBytes(SLOW_ID, 128 * MIB);
        assertThat(sizer.hasRoom(SLOW_ID, 1)).isTrue();
        sizer.startBatch(FAST_ID, 16 * MIB);
        sizer.startBatch(SLOW_ID, 16 * MIB);
        assertThat(sizer.hasRoom(SLOW_ID, 1)).isFalse();
        assertThat(sizer.hasRoom(FAST_ID, 1)).isTrue();
        sizer.startBatch(FAST_ID, 16 * MIB);
        assertThat(sizer.hasRoom(FAST_ID, 1)).isFalse();
    }

    private void sortBytes(int workerId, long byteCount) {
        sizer.startBatch(workerId, byteCount);
        sizer.endBatch(workerId, byteCount, byteCount);
    }
}
