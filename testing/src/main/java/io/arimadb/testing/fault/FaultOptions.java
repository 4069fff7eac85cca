package io.arimadb.testing.fault;

import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.cluster.ClusterOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The local cluster of a run, and its faults.
 *
 * @param installation the built checkout or release whose servers run; null for those on this JVM's class path
 * @param chunkRows null for chunks that are short enough to give the largest table hundreds of them
 */
public record FaultOptions(
        List<FaultKind> kinds,
        int workerCount,
        @Nullable Path installation,
        @Nullable Integer chunkRows) {
    private static final int MIN_WORKER_COUNT = 2 * FaultTarget.UNRELIABLE_WORKER_COUNT;

    public FaultOptions {
        if (kinds.isEmpty()) {
            throw new InvalidInputException("--faults must name at least one kind");
        }
        if (workerCount < MIN_WORKER_COUNT) {
            throw new InvalidInputException("--workers must be at least %d, but is %d", MIN_WORKER_COUNT, workerCount);
        }
    }

    /** Returns the options of each cluster that the kinds need. Only {@link FaultKind#ZONE} runs on one with zones. */
    public List<FaultOptions> splitByCluster() {
        return Stream.of(false, true)
                .map(isZone -> kinds.stream()
                        .filter(kind -> (kind == FaultKind.ZONE) == isZone)
                        .toList())
                .filter(subset -> !subset.isEmpty())
                .map(subset -> new FaultOptions(subset, workerCount, installation, chunkRows))
                .toList();
    }

    /** With zones, the cluster has at least two replica groups. */
    ClusterOptions createClusterOptions(@Nullable Integer clusterChunkRows) {
        boolean hasZones = kinds.contains(FaultKind.ZONE);
        return new ClusterOptions(
                0,
                3,
                hasZones ? Math.max(workerCount, 2 * ZoneFaults.ZONE_COUNT) : workerCount,
                2,
                FaultTarget.REPLICATION_FACTOR,
                clusterChunkRows,
                hasZones ? ZoneFaults.ZONE_COUNT : null);
    }

    /** Returns the class path of the servers, or empty for that of this JVM. */
    Optional<String> findClassPath() {
        return Optional.ofNullable(installation)
                .map(root -> Stream.of("target/lib", "lib")
                                .map(root.toAbsolutePath()::resolve)
                                .filter(directory -> Files.exists(directory.resolve("jvm.options")))
                                .findFirst()
                                .orElseThrow(() -> new InvalidInputException(
                                        "--installation %s has neither lib/jvm.options nor target/lib/jvm.options",
                                        root))
                        + "/*");
    }
}
