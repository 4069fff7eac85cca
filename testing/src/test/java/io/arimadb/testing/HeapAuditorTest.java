package io.arimadb.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("process")
class HeapAuditorTest {
    @Test
    void reportsEachProcessOverTheLimit() {
        try (ProcessCluster cluster = ProcessCluster.start(1, 1);
                HeapAuditor auditor = new HeapAuditor(cluster, _ -> 1 << 20)) {
            for (ProcessNode node : Iterables.concat(cluster.getCoordinators(), cluster.getWorkers())) {
                await().atMost(Duration.ofMinutes(2))
                        .until(() -> HeapAuditor.measureHeap(node)
                                .filter(usage -> usage.liveBytes() > 0)
                                .isPresent());
            }
            await().atMost(Duration.ofMinutes(2))
                    .until(() -> auditor.getViolations().size() == 2);
            assertThat(auditor.getViolations())
                    .allMatch(
                            evidence -> evidence.matches(".*-0 has \\d+ MiB live, .* at most 1 MiB may be unreserved"));
        }
    }
}
