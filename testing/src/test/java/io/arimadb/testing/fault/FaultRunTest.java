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

/** The seeded run of {@code bin/arimadb check}. */
@Tag("process")
class FaultRunTest {
    @Test
    void keepsPromisesUnderSeededFaults() throws IOException, SQLException {
        Verdict verdict = FaultRun.checkLocalCluster(
                new WorkloadOptions(2, Duration.ofSeconds(60), 20_000, 8),
                new FaultOptions(List.of(FaultKind.CRASH), 5, null, null));

        assertThat(verdict.violations()).as(verdict.operations()).isEmpty();
        assertThat(verdict.modelCount()).isGreaterThanOrEqualTo(10);
    }
}
