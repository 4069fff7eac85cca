package io.arimadb.coordinator.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.User;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.catalog.raft.recovery.OfflineRecovery;
import io.arimadb.rpc.proto.CatalogPosition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a cluster. A created user stands for any committed write. */
@Tag("process")
abstract class RaftCatalogTestBase {
    @TempDir
    Path directory;

    CatalogCluster cluster;
    final FakeWitness worker = new FakeWitness();

    @AfterEach
    void stopCluster() throws IOException {
        if (cluster != null) {
            cluster.close();
        }
        worker.close();
    }

    /** Its worker admits a restarted coordinator while another is down, but reveals no rollback. */
    void startCluster(int coordinatorCount) throws IOException {
        cluster = new CatalogCluster(directory, coordinatorCount);
        worker.losesPositions = true;
        worker.registerWorker(cluster.getCatalog(0), "new", "disk");
        for (int id = 0; id < coordinatorCount; id++) {
            assertThat(cluster.getCatalog(id).read().getWorkers()).hasSize(1);
        }
    }

    void createUser(int coordinatorId, String name) {
        cluster.getCatalog(coordinatorId)
                .execute(CatalogCommands.createUser(
                        UserIdentity.FIRST_ADMINISTRATOR, User.create(name, "verifier", false)));
    }

    void assertUserExists(String name, int... coordinatorIds) {
        for (int id : coordinatorIds) {
            assertThat(cluster.getCatalog(id).read().findUser(name))
                    .as("user %s on coordinator %d", name, id)
                    .isPresent();
        }
    }

    /** Recovers the stopped coordinator's whole log, as if a quorum of workers had saved the recovery. */
    void recoverCatalog(int coordinatorId) throws IOException {
        try (OfflineRecovery recovery = OfflineRecovery.open(cluster.getDataDirectory(coordinatorId))) {
            CatalogState recovered = recovery.createRecoveredState(
                    recovery.getSurvivingStates().getLast(), CatalogPosition.getDefaultInstance());
            assertThat(recovery.installState(recovered)).isNotEmptyDirectory();
            recovery.markAsWitnessed(recovered);
        }
    }

    static <T> CompletableFuture<T> startCall(Supplier<T> call) {
        return CompletableFuture.supplyAsync(call, Thread::startVirtualThread);
    }
}
