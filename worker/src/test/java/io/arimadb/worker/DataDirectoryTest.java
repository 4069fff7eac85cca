package io.arimadb.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.storage.BlockId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataDirectoryTest {
    private static final NodeAddress ANY_PORT = new NodeAddress("127.0.0.1", 0);

    @TempDir
    Path directory;

    @Test
    void secondWorkerIsRefusedUntilTheFirstStops() throws IOException {
        try (var _ = startWorker("first", 2)) {
            Path unfinishedWrite = Files.createFile(directory.resolve("first/segment-0/blocks/write.tmp"));

            assertThatThrownBy(() -> startWorker("first", 2)).hasMessageContaining("another worker is using");
            assertThat(unfinishedWrite).exists();
        }
        startWorker("first", 2).close();
    }

    @Test
    void segmentOfARunningWorkerIsRefused() throws IOException {
        try (var _ = startWorker("first", 1)) {
            createLink("second/segment-1", directory.resolve("first/segment-0"));

            assertThatThrownBy(() -> startWorker("second", 2))
                    .hasMessageContaining("another worker is using %s", directory.resolve("second/segment-1"));
        }
        startWorker("second", 2).close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "/blocks"})
    void segmentsWithOneDirectoryAreRefusedUnchanged(String suffix) throws IOException {
        createBlockFile("worker/segment-0");
        createLink("worker/segment-1" + suffix, directory.resolve("worker/segment-0" + suffix));
        List<Path> paths = listPaths();

        assertThatThrownBy(() -> startWorker("worker", 2)).hasMessageContaining("are the same directory");
        assertThat(listPaths()).isEqualTo(paths);
    }

    @Test
    void segmentCountCannotHideBlocks() throws IOException {
        startWorker("worker", 3).close();
        startWorker("worker", 2).close();
        createBlockFile("worker/segment-1");
        List<Path> paths = listPaths();

        assertThatThrownBy(() -> startWorker("worker", 1))
                .hasMessageContaining("segment-1 holds blocks, but --segments is 1");
        assertThat(listPaths()).isEqualTo(paths);
    }

    @ParameterizedTest
    @ValueSource(strings = {"worker", "worker/segment-1"})
    void workerFailsOnceADirectoryIsEmptied(String emptied) throws IOException {
        try (Worker worker = startWorker("worker", 2)) {
            MoreFiles.deleteDirectoryContents(directory.resolve(emptied), RecursiveDeleteOption.ALLOW_INSECURE);

            assertThatThrownBy(worker::monitorDirectories)
                    .hasMessageContainingAll(emptied, "was emptied, moved or replaced");
        }
    }

    /** Returns a worker that has no coordinator to join. */
    private Worker startWorker(String name, int segmentCount) {
        return Worker.start(new WorkerConfig(
                directory.resolve(name), ANY_PORT, ANY_PORT, "", List.of(), segmentCount, 1 << 20, 0, null, 0));
    }

    private void createBlockFile(String segment) throws IOException {
        Path blocks = Files.createDirectories(directory.resolve(segment).resolve("blocks"));
        Files.createFile(blocks.resolve(new BlockId(1, 0) + ".block"));
    }

    private void createLink(String name, Path target) throws IOException {
        MoreFiles.createParentDirectories(directory.resolve(name));
        Files.createSymbolicLink(directory.resolve(name), target);
    }

    private List<Path> listPaths() throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.sorted().toList();
        }
    }
}
