package io.arimadb.coordinator.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.arimadb.common.TaskGroup;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.User;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.rpc.proto.CatalogCommand;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A coordinator that has lost a committed write must not form a majority with one that never had it. */
class RejoinTest extends RaftCatalogTestBase {
    enum Damage {
        EMPTY,
        OLD,
        CORRUPT
    }

    @ParameterizedTest
    @EnumSource
    void damagedDiskCannotOutvoteTheOnlyCopyOfAWrite(Damage damage) throws IOException {
        startCluster(3);
        cluster.stopNodes(1);
        Map<Path, byte[]> oldDisk = cluster.copyDisk(1);
        cluster.startNodes(1);
        await().atMost(CatalogCluster.TIMEOUT)
                .until(() -> cluster.getCatalog(2).getStatus().getHistory().getBootCounts(1) == 2);
        cluster.stopNodes(2);
        createUser(0, "acknowledged");
        cluster.stopNodes(0, 1);
        switch (damage) {
            case EMPTY -> cluster.eraseDisk(1);
            case OLD -> cluster.restoreDisk(1, oldDisk);
            case CORRUPT -> corruptFiles(1, "log_");
        }

        cluster.startNodes(1, 2);

        var read = startCall(cluster.getCatalog(1)::read);
        await().atMost(CatalogCluster.TIMEOUT)
                .until(() -> cluster.getCatalog(2).getStatus().getVoter());
        cluster.waitForRaftAttempts(1, 2);
        assertThat(cluster.getCatalog(1).getStatus().getVoter()).isFalse();
        assertThat(cluster.findLeader()).isEmpty();
        cluster.startNodes(0);
        assertThat(read.join().findUser("acknowledged")).isPresent();
        cluster.stopNodes(0);
        assertUserExists("acknowledged", 1, 2);
    }

    @Test
    void powerLossThatTearsTheLastEntryOnAllNodesLosesOnlyThatEntry() throws IOException {
        startCluster(3);
        createUser(0, "acknowledged");
        assertUserExists("acknowledged", 0, 1, 2);
        Map<Path, byte[]> progressFiles = new HashMap<>();
        for (int id = 0; id < 3; id++) {
            progressFiles.putAll(cluster.copyFile(id, "disk-history"));
            progressFiles.putAll(cluster.copyFile(id, "synced-index"));
        }
        String tornName = "x".repeat(100_000);
        createUser(0, tornName);
        assertUserExists(tornName, 0, 1, 2);
        cluster.stopNodes(0, 1, 2);
        // Turns the disks back to the middle of the last write.
        CatalogCluster.restoreFiles(progressFiles);
        for (int id = 0; id < 3; id++) {
            Path segment = cluster.listFiles(id, "log_inprogress").getFirst();
            byte[] content = Files.readAllBytes(segment);
            Arrays.fill(content, Math.min(50_000, content.length), content.length, (byte) 0);
            Files.write(segment, content);
        }

        cluster.startNodes(0, 1, 2);

        assertUserExists("acknowledged", 0, 1, 2);
    }

    @Test
    void fullDiskThatTruncatesEveryTermFileLosesNothing() throws IOException {
        startCluster(3);
        createUser(0, "acknowledged");
        cluster.stopNodes(0, 1, 2);
        for (int id = 0; id < 3; id++) {
            Files.writeString(Collections.min(cluster.listFiles(id, "raft-meta")), "");
        }

        cluster.startNodes(0, 1, 2);

        assertUserExists("acknowledged", 0, 1, 2);
    }

    @Test
    void intactMajorityRestartsWithoutTheLeader() throws IOException {
        startCluster(3);
        createUser(0, "acknowledged");
        int leaderId = cluster.waitForLeader();
        int[] survivorIds = {(leaderId + 1) % 3, (leaderId + 2) % 3};

        cluster.stopNodes(0, 1, 2);
        cluster.startNodes(survivorIds);

        assertUserExists("acknowledged", survivorIds);
    }

    @Test
    void replacedFollowerCatchesUpFromSnapshotOfIdleLeader() throws IOException {
        startCluster(3);
        CatalogCommand command = CatalogCommands.alterUser(
                UserIdentity.FIRST_ADMINISTRATOR, User.FIRST_ADMINISTRATOR, "v".repeat(300), null);
        await().atMost(CatalogCluster.TIMEOUT.multipliedBy(3))
                .pollInterval(Duration.ofMillis(1))
                .ignoreException(UncheckedIOException.class)
                .until(() -> {
                    TaskGroup.mapConcurrently(Collections.nCopies(500, command), cluster.getCatalog(0)::execute);
                    return hasPurgedLog(0) && hasPurgedLog(1) && hasPurgedLog(2);
                });
        createUser(0, "acknowledged");
        int followerId = (cluster.waitForLeader() + 1) % 3;

        cluster.stopNodes(followerId);
        cluster.eraseDisk(followerId);
        cluster.startNodes(followerId);
        assertUserExists("acknowledged", followerId);

        cluster.stopNodes(0, 1, 2);
        corruptFiles((followerId + 1) % 3, "snapshot.");
        cluster.startNodes(0, 1, 2);
        assertUserExists("acknowledged", 0, 1, 2);

        int thirdId = (followerId + 2) % 3;
        cluster.stopNodes(thirdId);
        for (var file : cluster.listFiles(thirdId, "snapshot.")) {
            if (file.toString().endsWith(".md5")) {
                Files.writeString(file, "unreadable");
            }
        }
        cluster.startNodes(thirdId);
        assertUserExists("acknowledged", thirdId);
    }

    @Test
    void singleCoordinatorRefusesToStartWithoutItsLog() throws IOException {
        startCluster(1);
        createUser(0, "acknowledged");
        cluster.stopNodes(0);

        corruptFiles(0, "log_");
        assertThatThrownBy(() -> cluster.startNodes(0)).hasMessageContaining("cannot open the catalog");
        for (Path file : cluster.listFiles(0, "log_")) {
            Files.delete(file);
        }
        assertThatThrownBy(() -> cluster.startNodes(0)).hasMessageContaining("may have been acknowledged");
    }

    private boolean hasPurgedLog(int id) throws IOException {
        return cluster.listFiles(id, "log_0-").isEmpty()
                && !cluster.listFiles(id, "snapshot.").isEmpty();
    }

    private void corruptFiles(int id, String namePrefix) throws IOException {
        for (Path file : cluster.listFiles(id, namePrefix)) {
            byte[] content = Files.readAllBytes(file);
            content[20] ^= 1;
            Files.write(file, content);
        }
    }
}
