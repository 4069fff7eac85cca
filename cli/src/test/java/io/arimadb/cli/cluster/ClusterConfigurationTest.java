package io.arimadb.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.common.TaskGroup;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterConfigurationTest {
    @TempDir
    Path directory;

    @Test
    void concurrentClustersGetDistinctPorts() {
        List<ClusterSpec> specs =
                TaskGroup.mapConcurrently(List.of("a", "b", "c", "d"), name -> configureCluster(name, 3, 50));
        assertThat(specs.stream().flatMap(spec -> spec.nodes().stream()).flatMap(node -> node.getPorts().stream()))
                .hasSize(4 * (3 * 4 + 50 * 2))
                .doesNotHaveDuplicates();
    }

    @Test
    void addingWorkersKeepsNodesAndReplicationFactor() {
        ClusterSpec created = configureCluster("a", 1, 2);
        ClusterSpec extended = configureCluster("a", null, 5);
        assertThat(extended.nodes()).hasSize(6).containsAll(created.nodes());
        assertThat(extended.replicationFactor()).isEqualTo(2);
        assertThat(configureCluster("b", 1, 5).replicationFactor()).isEqualTo(3);
    }

    @Test
    void refusesUnsupportedTopology() {
        configureCluster("a", 1, 2);
        assertThatThrownBy(() -> configureCluster("a", 1, 1)).hasMessageContaining("only adds workers");
        assertThatThrownBy(() -> configureCluster("b", 2, 1)).hasMessageContaining("1, 3 or 5");
    }

    @Test
    void pendingChangeKeepsTheEarlierCommandLinesAndCanBeGivenUp() {
        ClusterSpec created = configureCluster("a", 1, 2);
        ClusterSpec growing = configureCluster("a", 3, 2);
        List<NodeSpec> coordinators = growing.getNodes(Role.COORDINATOR);

        assertThat(growing.listConfiguredCoordinators(coordinators.getFirst())).hasSize(1);
        assertThat(growing.listConfiguredCoordinators(coordinators.getLast())).hasSize(3);
        assertThat(configureCluster("a", null, 2)).isEqualTo(growing);
        assertThat(configureCluster("a", 1, 2).completeChange()).isEqualTo(created);
    }

    @Test
    void chunkRowsAreFixedAtCreation() {
        ClusterOptions options = new ClusterOptions(0, 1, 1, null, null);
        configureCluster("a", options.withChunkRows(500));
        configureCluster("b", options);

        assertThat(configureCluster("a", options).chunkRows()).isEqualTo(500);
        assertThatThrownBy(() -> configureCluster("a", options.withChunkRows(501)))
                .hasMessageContaining("--chunk-rows is 501, but was fixed at 500");
        assertThatThrownBy(() -> configureCluster("b", options.withChunkRows(500)))
                .hasMessageContaining("fixed at 1048576");
        assertThatThrownBy(() -> options.withChunkRows(0)).hasMessageContainingAll("--chunk-rows", "2097152");
    }

    @Test
    void lostConfigurationKeepsPasswordAndNodes() throws IOException {
        configureCluster("a", 1, 4);
        String password = Files.readString(directory.resolve("a/password"));
        Files.createDirectory(directory.resolve("a/worker-3"));
        Files.delete(directory.resolve("a/cluster.json"));

        assertThatThrownBy(() -> configureCluster("a", 1, 3)).hasMessageContainingAll("worker-3", "--workers");
        configureCluster("a", 1, 4);

        assertThat(directory.resolve("a/password")).hasContent(password);
    }

    private ClusterSpec configureCluster(String name, Integer coordinatorCount, int workerCount) {
        return configureCluster(name, new ClusterOptions(0, coordinatorCount, workerCount, null, null));
    }

    private ClusterSpec configureCluster(String name, ClusterOptions options) {
        try {
            LocalCluster.configure(directory.resolve(name), options, LaunchSettings.DEFAULT, true);
            return ClusterSpec.read(directory.resolve(name));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
