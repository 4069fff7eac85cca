package io.arimadb.sql.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.Coordinator;
import io.arimadb.sql.EmbeddedCluster;
import io.arimadb.sql.engine.DuckDbQueryEngine;
import io.arimadb.sql.session.Backend;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("process")
class ServerWarmUpTest {
    /** The warm-up only logs a failure, so a statement that no longer plans would go unnoticed. */
    @Test
    void plansAndRunsItsStatements(@TempDir Path directory) {
        Coordinator coordinator = EmbeddedCluster.getShared().getCoordinator();
        MemoryBudget budget = coordinator.getMemoryBudget();
        try (Backend backend = Backend.create(
                coordinator.getCatalog(),
                coordinator.getTables(),
                new DuckDbQueryEngine(coordinator, budget, directory),
                budget)) {
            assertThat(ServerWarmUp.runStatements(backend, 1)).isEqualTo(0L);
        }
    }
}
