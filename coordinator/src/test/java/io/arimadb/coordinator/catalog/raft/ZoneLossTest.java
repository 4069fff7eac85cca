package io.arimadb.coordinator.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ImmutableListMultimap;
import io.arimadb.coordinator.catalog.CatalogCommands;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Each of three zones has one coordinator and three workers. Those of zone 0 have the lowest ids. */
@Tag("process")
class ZoneLossTest extends RaftCatalogTestBase {
    private final ImmutableListMultimap<Integer, FakeWitness> workersByZone = IntStream.range(0, 9)
            .boxed()
            .collect(ImmutableListMultimap.toImmutableListMultimap(index -> index / 3, _ -> new FakeWitness()));

    @BeforeEach
    void startZones() throws IOException {
        cluster = new CatalogCluster(directory, 3);
        workersByZone.forEach((zone, witness) -> cluster.getCatalog(0)
                .execute(CatalogCommands.registerWorker(
                        witness.getAddress(), "zone" + zone, "disk" + witness.getAddress())));
        createUser(0, "kept");
        assertUserExists("kept", 0, 1, 2);
    }

    @AfterEach
    void stopWorkers() {
        workersByZone.values().forEach(FakeWitness::close);
    }

    @Test
    void commitsContinueWithoutAZoneEvenIfAnotherCoordinatorRestarts() {
        stopZone(0);
        createUser(1, "acknowledged");

        cluster.stopNodes(2);
        cluster.startNodes(2);

        createUser(2, "later");
        assertUserExists("acknowledged", 1, 2);
    }

    @Test
    void oldDiskBesideALaggingPeerLosesNoCommitOfALostZone() throws IOException {
        cluster.stopNodes(1, 2);
        Map<Path, byte[]> oldDisk = cluster.copyDisk(1);
        cluster.startNodes(1);
        createUser(0, "acknowledged");
        stopZone(0);
        cluster.stopNodes(1);
        cluster.restoreDisk(1, oldDisk);

        cluster.startNodes(1, 2);

        await().atMost(CatalogCluster.TIMEOUT)
                .until(() -> cluster.getCatalog(1).getStatus().getVoter()
                        && cluster.getCatalog(2).getStatus().getVoter());
        cluster.waitForRaftAttempts(1, 2);
        assertThat(cluster.findLeader()).isEmpty();
        cluster.startNodes(0);
        assertUserExists("acknowledged", 0, 1, 2);
    }

    private void stopZone(int zone) {
        cluster.stopNodes(zone);
        workersByZone.get(zone).forEach(witness -> witness.isDown = true);
    }
}
