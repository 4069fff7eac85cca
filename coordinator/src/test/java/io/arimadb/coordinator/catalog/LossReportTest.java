package io.arimadb.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.coordinator.recovery.LossReport;
import io.arimadb.coordinator.recovery.WorkerSurvey;
import io.arimadb.rpc.proto.CatalogPosition;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LossReportTest {
    private static final long TIME_MICROS = 1_800_000_000_000_000L;
    private static final String LOSS_PREFIX = "Lost: all other writes";

    @Test
    void reportsTheCommitsThatOnlyTheWorkersHaveSeen() {
        assertThat(describeRecovery(1)).anyMatch(line -> line.startsWith(LOSS_PREFIX));
    }

    @Test
    void repeatedRecoveryReportsTheSameLoss() {
        assertThat(describeRecovery(2)).anyMatch(line -> line.startsWith(LOSS_PREFIX));
    }

    /** Returns the report of the last of {@code recoveryCount} recoveries, between which nothing commits. */
    private static List<String> describeRecovery(int recoveryCount) {
        try (InMemoryCatalog catalog = new InMemoryCatalog(1)) {
            CatalogState survivor = catalog.read();
            CatalogState recovered = survivor;
            for (int index = 0; index < recoveryCount; index++) {
                survivor = recovered;
                long timeMicros = TIME_MICROS + index * 1_000_000L;
                recovered = CatalogRecovery.createRecoveredState(
                        survivor, timeMicros / 1000, timeMicros + 1, 1, timeMicros);
            }
            CatalogPosition witnessed = CatalogPosition.newBuilder()
                    .setTerm(2)
                    .setIncarnation(3)
                    .setLogIndex(100)
                    .build();
            return LossReport.describeLoss(
                    survivor,
                    recovered,
                    0,
                    new WorkerSurvey(witnessed, Lineage.EMPTY, Set.of(1), Set.of(), Set.of(), List.of()));
        }
    }
}
