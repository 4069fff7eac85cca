package io.arimadb.benchmarks.analysts;

import com.google.common.io.MoreFiles;
import io.arimadb.testing.HeapAuditor;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.ProcessNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The resources of a temporary cluster that must level off under corrections, and the writes that they cause. */
final class ResourceReport {
    private static final double BYTES_PER_MEGABYTE = 1e6;

    private final ProcessCluster cluster;
    private final List<Sample> samples = new ArrayList<>();

    /** The heaps are those of the largest process of each role. The last two counts start with the processes. */
    private record Sample(
            int transactionCount,
            long coordinatorHeapBytes,
            long workerHeapBytes,
            long catalogFileBytes,
            double rewrittenRowCount,
            double writtenBytes) {}

    ResourceReport(ProcessCluster cluster) {
        this.cluster = cluster;
    }

    /** Forces a full garbage collection in every process. */
    void addSample(int transactionCount) {
        samples.add(new Sample(
                transactionCount,
                measureLargestHeap(cluster.getCoordinators()),
                measureLargestHeap(cluster.getWorkers()),
                sumFileSizes(
                        cluster.getCoordinators().getFirst().getDataDirectory().resolve("catalog")),
                sumMetric(cluster.getCoordinators(), "arimadb_clustering_rows_total"),
                sumMetric(cluster.getWorkers(), "arimadb_blocks_written_bytes_total")));
    }

    /** The write amplification in each line is that since the first sample. Its bytes are those of all replicas. */
    void printSamples(long rowsPerTransaction) {
        System.out.printf(
                "%n%12s %19s %14s %16s %29s %28s%n",
                "transactions",
                "coordinator heap MB",
                "worker heap MB",
                "catalog files MB",
                "rewritten rows/corrected row",
                "written bytes/corrected row");
        Sample first = samples.getFirst();
        for (Sample sample : samples) {
            long correctedCount = Math.max(1, (sample.transactionCount - first.transactionCount) * rowsPerTransaction);
            System.out.printf(
                    "%12d %19.1f %14.1f %16.1f %29.1f %28.1f%n",
                    sample.transactionCount,
                    sample.coordinatorHeapBytes / BYTES_PER_MEGABYTE,
                    sample.workerHeapBytes / BYTES_PER_MEGABYTE,
                    sample.catalogFileBytes / BYTES_PER_MEGABYTE,
                    (sample.rewrittenRowCount - first.rewrittenRowCount) / correctedCount,
                    (sample.writtenBytes - first.writtenBytes) / correctedCount);
        }
    }

    private static long measureLargestHeap(List<ProcessNode> nodes) {
        return nodes.stream()
                .mapToLong(node -> HeapAuditor.measureHeap(node).orElseThrow().liveBytes())
                .max()
                .orElseThrow();
    }

    /** A counter is absent until its first event. */
    private static double sumMetric(List<ProcessNode> nodes, String name) {
        return nodes.stream().mapToDouble(node -> node.waitForMetric(name)).sum();
    }

    private static long sumFileSizes(Path directory) {
        long byteCount = 0;
        for (Path path : MoreFiles.fileTraverser().breadthFirst(directory)) {
            byteCount += Files.isRegularFile(path) ? path.toFile().length() : 0;
        }
        return byteCount;
    }
}
