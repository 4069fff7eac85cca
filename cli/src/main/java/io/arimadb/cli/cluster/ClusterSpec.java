package io.arimadb.cli.cluster;

import com.google.gson.FieldNamingPolicy;
import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonParseException;
import io.arimadb.cli.server.PrivateFiles;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of a local cluster, which its directory holds as JSON.
 *
 * @param chunkRows null for the default
 * @param zoneCount null if the workers have no zones
 * @param coordinatorChange null unless {@code cluster start} has yet to complete one; {@code nodes} then has the coordinators of both counts
 */
record ClusterSpec(
        int formatVersion,
        int replicationFactor,
        int segmentsPerWorker,
        @Nullable Integer chunkRows,
        @Nullable Integer zoneCount,
        @Nullable CoordinatorChange coordinatorChange,
        List<NodeSpec> nodes) {
    static final int FORMAT_VERSION = 1;

    private static final String FILE_NAME = "cluster.json";
    private static final Gson GSON = new GsonBuilder()
            .setFieldNamingPolicy(FieldNamingPolicy.LOWER_CASE_WITH_UNDERSCORES)
            .setPrettyPrinting()
            .create();

    record CoordinatorChange(int previousCount, int nextCount) {}

    static boolean exists(Path directory) {
        return Files.exists(directory.resolve(FILE_NAME));
    }

    static ClusterSpec read(Path directory) throws IOException {
        if (!exists(directory)) {
            throw new ArimadbException(
                    ErrorCode.UNDEFINED_OBJECT, "%s holds no cluster: %s is missing".formatted(directory, FILE_NAME));
        }
        Path file = directory.resolve(FILE_NAME);
        try {
            ClusterSpec spec = GSON.fromJson(Files.readString(file), ClusterSpec.class);
            if (spec == null || spec.formatVersion != FORMAT_VERSION) {
                throw new JsonParseException("expected format_version " + FORMAT_VERSION);
            }
            return spec;
        } catch (JsonParseException e) {
            throw new ArimadbException(ErrorCode.DATA_CORRUPTED, "cannot read " + file + ": " + e.getMessage(), e);
        }
    }

    void write(Path directory) throws IOException {
        PrivateFiles.write(directory.resolve(FILE_NAME), GSON.toJson(this) + "\n");
    }

    ClusterSpec withNodes(List<NodeSpec> newNodes) {
        return new ClusterSpec(
                formatVersion,
                replicationFactor,
                segmentsPerWorker,
                chunkRows,
                zoneCount,
                coordinatorChange,
                List.copyOf(newNodes));
    }

    ClusterSpec withZoneCount(@Nullable Integer count) {
        return new ClusterSpec(
                formatVersion, replicationFactor, segmentsPerWorker, chunkRows, count, coordinatorChange, nodes);
    }

    ClusterSpec withCoordinatorChange(@Nullable CoordinatorChange change) {
        return new ClusterSpec(
                formatVersion, replicationFactor, segmentsPerWorker, chunkRows, zoneCount, change, nodes);
    }

    /** Returns this configuration as it is once its change of coordinators, if any, is complete. */
    ClusterSpec completeChange() {
        return coordinatorChange == null ? this : limitCoordinators(coordinatorChange.nextCount);
    }

    /** Returns the coordinators of the command line of {@code node}, which must list those that its data directory knows. */
    List<NodeSpec> listConfiguredCoordinators(NodeSpec node) {
        if (coordinatorChange != null
                && (node.role() == Role.WORKER || node.index() < coordinatorChange.previousCount)) {
            return limitCoordinators(coordinatorChange.previousCount).getNodes(Role.COORDINATOR);
        }
        return getNodes(Role.COORDINATOR);
    }

    /** Returns whether {@code node} serves both before and after the change of coordinators, if there is one. */
    boolean isUnaffected(NodeSpec node) {
        return coordinatorChange == null
                || node.role() == Role.WORKER
                || node.index() < Math.min(coordinatorChange.previousCount, coordinatorChange.nextCount);
    }

    /** The nodes of each role take the zones in turn. */
    Optional<String> findZone(NodeSpec node) {
        return Optional.ofNullable(zoneCount).map(count -> "zone-" + node.index() % count);
    }

    List<NodeSpec> getNodes(Role role) {
        return nodes.stream().filter(node -> node.role() == role).toList();
    }

    private ClusterSpec limitCoordinators(int count) {
        return withCoordinatorChange(null)
                .withNodes(nodes.stream()
                        .filter(node -> node.role() == Role.WORKER || node.index() < count)
                        .toList());
    }
}
