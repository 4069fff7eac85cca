package io.arimadb.testing.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.testing.history.Verdict;
import io.arimadb.testing.history.WorkloadOptions;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** One seeded round of each of the shorter kinds of fault. {@code bin/arimadb check} runs all kinds. */
@Tag("process")
class TargetedFaultRunTest {
    private static final List<FaultKind> KINDS = List.of(
            FaultKind.LOG_DAMAGE,
            FaultKind.OLD_CATALOG,
            FaultKind.SNAPSHOT,
            FaultKind.STALLED_DISK,
            FaultKind.FULL_DISK,
            FaultKind.CLUSTERING,
            FaultKind.DECOMMISSION);

    @Test
    void keepsPromisesUnderEachKind() throws IOException, SQLException {
        Verdict verdict = FaultRun.checkLocalCluster(
                new WorkloadOptions(2, Duration.ofSeconds(1), 4000, 2), new FaultOptions(KINDS, 5, null, null));

        assertThat(verdict.violations()).as(verdict.operations()).isEmpty();
        assertThat(verdict.modelCount()).isGreaterThanOrEqualTo(10);
    }
}
