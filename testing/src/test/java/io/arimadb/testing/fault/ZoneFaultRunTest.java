package io.arimadb.testing.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.cli.cluster.ClusterOptions;
import io.arimadb.testing.history.Verdict;
import io.arimadb.testing.history.WorkloadOptions;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** One seeded round of {@code bin/arimadb check --faults zone}. */
@Tag("process")
class ZoneFaultRunTest {
    @Test
    void keepsPromisesWhileAZoneIsLost() throws IOException, SQLException {
        Verdict verdict = FaultRun.checkLocalCluster(
                new WorkloadOptions(30001, Duration.ofSeconds(1), 4000, 2),
                new FaultOptions(List.of(FaultKind.ZONE), 6, null, null));

        assertThat(verdict.violations()).as(verdict.operations()).isEmpty();
        assertThat(verdict.modelCount()).isPositive();
    }

    @Test
    void otherKindsKeepTheirOrderAndTheirClusterWithoutZones() {
        List<FaultKind> kinds = List.of(FaultKind.DELETE, FaultKind.ZONE, FaultKind.CRASH);

        List<FaultOptions> runs = new FaultOptions(kinds, 5, null, null).splitByCluster();

        assertThat(runs)
                .map(FaultOptions::kinds)
                .containsExactly(List.of(FaultKind.DELETE, FaultKind.CRASH), List.of(FaultKind.ZONE));
        assertThat(runs.getFirst().createClusterOptions(null)).isEqualTo(new ClusterOptions(0, 3, 5, 2, 3));
    }
}
