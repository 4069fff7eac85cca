package io.arimadb.testing.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.ProcessNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("process")
class PidFileTest {
    @Test
    void processIsKilledIfItsPidFileCannotBeWritten() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.start(1, 1)) {
            ProcessNode worker = cluster.getWorkers().getFirst();
            Path pidFile = cluster.getDirectory().resolve(worker + ".pid");
            Files.delete(pidFile);
            Files.createSymbolicLink(pidFile, Path.of("missing", "pid"));

            assertThatThrownBy(worker::restart).hasMessageContaining(worker + ".pid");

            assertThat(worker.isRunning()).isFalse();
        }
    }
}
