package io.arimadb.worker.chunk;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.arimadb.rpc.proto.BlockRun;
import io.arimadb.rpc.proto.BlockSource;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SourceSelectorTest {
    private static final long TYPICAL_NANOS = Duration.ofMillis(200).toNanos();

    private long nowNanos;
    private final SourceSelector selector = new SourceSelector(new Ticker() {
        @Override
        public long read() {
            return nowNanos;
        }
    });

    @BeforeEach
    void recordTypicalLatencies() {
        for (int workerId = 100; workerId < 200; workerId++) {
            selector.recordLatency(workerId, TYPICAL_NANOS);
        }
    }

    @Test
    void keepsTheOrderOfSourcesThatAreNotSlow() {
        selector.recordLatency(1, TYPICAL_NANOS * 3 / 2);
        selector.recordLatency(2, TYPICAL_NANOS / 2);
        assertThat(selector.orderSources(List.of(1, 2, 3))).containsExactly(1, 2, 3);
    }

    @Test
    void avoidsSlowSourcesUntilTheirLatenciesExpire() {
        selector.recordLowerBound(1, 8 * TYPICAL_NANOS);
        selector.recordLatency(2, 4 * TYPICAL_NANOS);
        assertThat(selector.orderSources(List.of(1, 2, 3))).containsExactly(3, 2, 1);
        nowNanos += Duration.ofMinutes(1).toNanos();
        assertThat(selector.orderSources(List.of(1, 2, 3))).containsExactly(1, 2, 3);
    }

    @Test
    void joinsSmallSourcesToLargeOnesButSpreadsEqualOnes() {
        BlockSource small = createSource(2, 4, 1);
        BlockSource large = createSource(80, 1, 2);
        BlockSource equal = createSource(70, 2, 1);
        assertThat(selector.groupSources(List.of(small, large, equal)).asMap())
                .isEqualTo(Map.of(1, List.of(small, large), 2, List.of(equal)));
    }

    @Test
    void joinsNoSourceToASlowWorker() {
        BlockSource small = createSource(2, 1, 4);
        BlockSource large = createSource(80, 1);
        selector.recordLatency(1, 8 * TYPICAL_NANOS);
        assertThat(selector.groupSources(List.of(small, large)).asMap())
                .isEqualTo(Map.of(4, List.of(small), 1, List.of(large)));
    }

    private static BlockSource createSource(int blockCount, Integer... workerIds) {
        return BlockSource.newBuilder()
                .addAllWorkerIds(List.of(workerIds))
                .addBlocks(BlockRun.newBuilder().addAllSequences(Collections.nCopies(blockCount, 0)))
                .build();
    }
}
