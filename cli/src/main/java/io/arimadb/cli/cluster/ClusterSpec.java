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
 */
record ClusterSpec(
        int formatVersion,
        int replicationFactor,
        int segmentsPerWorker,
        @Nullable Integer chunkRows,
        @Nullable Integer zoneCount,
        List<NodeSpec> nodes) {
    static final int FORMAT_VERSION = 1;

    private static final String FILE_NAME = "cluster.json";
    private static final Gson GSON = new GsonBuilder()
            .setFieldNamingPolicy(FieldNamingPolicy.LOWER_CASE_WITH_UNDERSCORES)
            .setPrettyPrinting()
            .create();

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
                formatVersion, replicationFactor, segmentsPerWorker, chunkRows, zoneCount, List.copyOf(newNodes));
    }

    ClusterSpec withZoneCount(@Nullable Integer count) {
        return new ClusterSpec(formatVersion, replicationFactor, segmentsPerWorker, chunkRows, count, nodes);
    }

    /** The nodes of each role take the zones in turn. */
    Optional<String> findZone(NodeSpec node) {
        return Optional.ofNullable(zoneCount).map(count -> "zone-" + node.index() % count);
    }

    List<NodeSpec> getNodes(Role role) {
        return nodes.stream().filter(node -> node.role() == role).toList();
    }
}
