package io.arimadb.coordinator.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;

/** Records the real fsync calls, since a kill cannot show that one is missing. */
class LogSyncTest extends RaftCatalogTestBase {
    @Test
    void commitInANewSegmentSyncsTheSegmentThenItsDirectoryThenTheSyncedIndex() throws IOException {
        startCluster(1);
        createUser(0, "x".repeat(600_000));
        Path eventFile = directory.resolve("events.jfr");

        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold().withoutStackTrace();
            recording.start();
            createUser(0, "y".repeat(600_000));
            recording.dump(eventFile);
        }

        List<String> syncedNames = RecordingFile.readAllEvents(eventFile).stream()
                .sorted(Comparator.comparing(RecordedEvent::getStartTime))
                .map(event -> Path.of(event.getString("path")).getFileName().toString())
                .filter(name -> name.matches("log_.*|current|synced-index"))
                .toList();
        Path segment = Iterables.getOnlyElement(cluster.listFiles(0, "log_inprogress"));
        assertThat(cluster.listFiles(0, "log_0-")).hasSize(1);
        assertThat(syncedNames).endsWith(segment.getFileName().toString(), "current", "synced-index");
    }
}
