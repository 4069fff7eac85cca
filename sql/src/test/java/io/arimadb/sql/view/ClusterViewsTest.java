package io.arimadb.sql.view;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.proto.SegmentUsage;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterViewsTest {
    @Test
    void workerWithoutAHeartbeatStaysInTheSegmentsView() {
        WorkerStatus worker = new WorkerStatus(7, new NodeAddress("localhost", 1), "", false, true, 0, 0, 0, List.of());

        assertThat(ClusterViews.listSegments(worker)).singleElement().satisfies(segment -> {
            assertThat(segment.worker().id()).isEqualTo(7);
            assertThat(segment.index()).isNull();
            assertThat(segment.getUsage(SegmentUsage::getDiskUsedBytes)).isNull();
        });
    }
}
