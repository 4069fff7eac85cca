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

/** One seeded round of {@code bin/arimadb check --faults driver}. */
@Tag("process")
class DriverFaultRunTest {
    @Test
    void keepsPromisesWhileDriversAreLost() throws IOException, SQLException {
        Verdict verdict = FaultRun.checkLocalCluster(
                new WorkloadOptions(4, Duration.ofSeconds(1), 4000, 2),
                new FaultOptions(List.of(FaultKind.DRIVER), 4, null, null));

        assertThat(verdict.violations()).as(verdict.operations()).isEmpty();
        assertThat(verdict.modelCount()).isPositive();
    }
}
