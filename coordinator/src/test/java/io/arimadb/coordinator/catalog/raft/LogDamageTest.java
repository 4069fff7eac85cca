package io.arimadb.coordinator.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.primitives.Bytes;
import com.google.common.util.concurrent.Futures;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.raft.admission.RollbackGuard;
import io.arimadb.coordinator.catalog.raft.log.CatalogFiles;
import io.arimadb.coordinator.catalog.raft.log.LogSyncer;
import io.arimadb.coordinator.catalog.raft.log.SnapshotFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Damage to entries that are newer than the disk history, as they are when a coordinator is killed after a commit. */
class LogDamageTest extends RaftCatalogTestBase {
    private static final String FIRST_USER = "first-acknowledged";
    private static final String LAST_USER = "last-acknowledged";

    enum Damage {
        FIRST_ENTRY_CORRUPT,
        LAST_ENTRY_CORRUPT,
        LAST_ENTRY_TRUNCATED,
        LAST_ENTRY_TRUNCATED_AND_SYNCED_INDEX_DELETED
    }

    @ParameterizedTest
    @EnumSource(names = {"FIRST_ENTRY_CORRUPT", "LAST_ENTRY_TRUNCATED_AND_SYNCED_INDEX_DELETED"})
    void damagedLogCannotOutvoteTheOnlyIntactCopy(Damage damage) throws IOException {
        startCluster(3);
        int leaderId = cluster.waitForLeader();
        int damagedId = (leaderId + 1) % 3;
        int laggingId = (leaderId + 2) % 3;
        cluster.stopNodes(laggingId);
        commitAndKill(leaderId, leaderId, damagedId);
        damageLog(damagedId, damage);

        cluster.startNodes(damagedId, laggingId);

        await().atMost(CatalogCluster.TIMEOUT)
                .until(() -> cluster.getCatalog(laggingId).getStatus().getVoter());
        cluster.waitForRaftAttempts(damagedId, laggingId);
        assertThat(cluster.getCatalog(damagedId).getStatus().getVoter()).isFalse();
        // The verdict outlasts the repair of the files.
        cluster.stopNodes(damagedId);
        cluster.startNodes(damagedId, leaderId);
        assertUserExists(FIRST_USER, 0, 1, 2);
        assertUserExists(LAST_USER, 0, 1, 2);
    }

    @ParameterizedTest
    @EnumSource(names = {"FIRST_ENTRY_CORRUPT", "LAST_ENTRY_CORRUPT", "LAST_ENTRY_TRUNCATED"})
    void singleCoordinatorRefusesToStartAndChangesNothing(Damage damage) throws IOException {
        startCluster(1);
        commitAndKill(0, 0);
        damageLog(0, damage);
        byte[] damagedContent = Files.readAllBytes(getOpenSegment(0));

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThatThrownBy(() -> cluster.startNodes(0)).hasMessageContaining("may have been acknowledged");
        }

        assertThat(getOpenSegment(0)).hasBinaryContent(damagedContent);
    }

    @Test
    void singleCoordinatorDropsAnEntryThatWasNeverSynced() throws IOException {
        startCluster(1);
        createUser(0, FIRST_USER);
        cluster.stopNodes(0);
        byte[] tornEntry = new byte[200];
        Arrays.fill(tornEntry, 0, 50, (byte) 100);
        Files.write(getOpenSegment(0), tornEntry, StandardOpenOption.APPEND);

        cluster.startNodes(0);

        assertUserExists(FIRST_USER, 0);
    }

    @Test
    void damageInAClosedSegmentIsRepairedFromThePeers() throws IOException {
        startCluster(3);
        createUser(0, FIRST_USER);
        for (String letter : List.of("x", "y", "z")) {
            createUser(0, letter.repeat(600_000));
        }
        assertUserExists("z".repeat(600_000), 1);
        cluster.stopNodes(1);
        for (Path segment : cluster.listFiles(1, "log_")) {
            byte[] content = Files.readAllBytes(segment);
            int offset = findText(content, FIRST_USER);
            if (offset >= 0) {
                content[offset] ^= 1;
                Files.write(segment, content);
            }
        }

        cluster.startNodes(1);

        assertUserExists(FIRST_USER, 1);
        cluster.stopNodes(1);
        cluster.startNodes(1);
        assertUserExists("z".repeat(600_000), 1);
    }

    @Test
    void damagedTermFileAndLogOfOneCoordinatorDoNotStopTheOthers() throws IOException {
        startCluster(3);
        createUser(0, FIRST_USER);
        assertUserExists(FIRST_USER, 0, 1, 2);
        cluster.stopNodes(0, 1, 2);
        Files.writeString(getOpenSegment(2), "");
        Files.writeString(getOpenSegment(2).resolveSibling("raft-meta"), "");

        cluster.startNodes(2, 0, 1);

        assertUserExists(FIRST_USER, 0, 1, 2);
    }

    @Test
    void storedMemberListIsIgnored() throws IOException {
        startCluster(3);
        createUser(0, FIRST_USER);
        CatalogState state = cluster.getCatalog(0).read();
        cluster.stopNodes(0, 1, 2);
        // Without a log, no entry repeats the list.
        CatalogFiles files = CatalogFiles.inDataDirectory(cluster.getDataDirectory(0));
        SnapshotFiles.publishSnapshot(
                files, RollbackGuard.toEntry(state.getLineage().position()), SnapshotFiles.writeSnapshot(files, state));
        for (Path segment : cluster.listFiles(0, "log_")) {
            Files.delete(segment);
        }
        Path memberFile = files.getSegmentDirectory().resolve("raft-meta.conf");
        byte[] content = Files.readAllBytes(memberFile);
        content[Bytes.indexOf(content, new byte[] {0x0a, 1, '2'}) + 2] ^= 4;
        Files.write(memberFile, content);

        cluster.startNodes(0);

        assertThat(cluster.getCatalog(0).getDivision().getRaftConf().getCurrentPeers())
                .map(peer -> peer.getId().toString())
                .containsExactlyInAnyOrder("0", "1", "2");
    }

    @Test
    void logWithoutADiskHistoryStillNamesItsCluster() throws IOException {
        startCluster(3);
        String clusterId = cluster.getCatalog(0).read().getClusterId();
        cluster.stopNodes(0, 1, 2);
        Files.delete(cluster.listFiles(0, "disk-history").getFirst());

        cluster.startNodes(0);

        assertThat(cluster.getCatalog(0).getClusterId()).isEqualTo(clusterId);
    }

    @Test
    void removalOfUncommittedEntriesIsNotALoss() throws IOException {
        CatalogFiles files = new CatalogFiles(directory);
        LogSyncer syncer = new LogSyncer(files, 10);

        CompletableFuture<Void> truncation = syncer.truncate(8);
        assertThat(LogSyncer.readSyncedIndex(files)).contains(7L);
        Futures.getUnchecked(syncer.flush(11));
        assertThat(LogSyncer.readSyncedIndex(files)).contains(7L);
        Futures.getUnchecked(truncation);
        Futures.getUnchecked(syncer.flush(8));
        assertThat(LogSyncer.readSyncedIndex(files)).contains(8L);
    }

    /** A kill leaves the disk histories of up to a second earlier. */
    private void commitAndKill(int leaderId, int... killedIds) throws IOException {
        Map<Path, byte[]> histories = new HashMap<>();
        for (int id : killedIds) {
            histories.putAll(cluster.copyFile(id, "disk-history"));
        }
        createUser(leaderId, FIRST_USER);
        createUser(leaderId, LAST_USER);
        cluster.stopNodes(killedIds);
        CatalogCluster.restoreFiles(histories);
    }

    private void damageLog(int id, Damage damage) throws IOException {
        byte[] content = Files.readAllBytes(getOpenSegment(id));
        switch (damage) {
            case FIRST_ENTRY_CORRUPT -> content[findText(content, FIRST_USER)] ^= 1;
            case LAST_ENTRY_CORRUPT -> content[findText(content, LAST_USER)] ^= 1;
            case LAST_ENTRY_TRUNCATED, LAST_ENTRY_TRUNCATED_AND_SYNCED_INDEX_DELETED ->
                content = Arrays.copyOf(content, findText(content, LAST_USER));
        }
        Files.write(getOpenSegment(id), content);
        if (damage == Damage.LAST_ENTRY_TRUNCATED_AND_SYNCED_INDEX_DELETED) {
            Files.deleteIfExists(cluster.getDataDirectory(id).resolve("catalog/synced-index"));
        }
    }

    private Path getOpenSegment(int id) throws IOException {
        return cluster.listFiles(id, "log_inprogress").getFirst();
    }

    private static int findText(byte[] content, String text) {
        return Bytes.indexOf(content, text.getBytes(StandardCharsets.UTF_8));
    }
}
