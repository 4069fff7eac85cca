package io.arimadb.benchmarks.load;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Lists;
import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import io.arimadb.benchmarks.Tasks;
import io.arimadb.benchmarks.search.SearchClient;
import io.arimadb.cli.Main;
import io.arimadb.cli.client.Client;
import io.arimadb.cli.cluster.ClusterOptions;
import io.arimadb.cli.cluster.JavaCommand;
import io.arimadb.cli.cluster.LaunchSettings;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.Programs;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.BiFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Each rate counts from the start of the statement, or of the {@code arimadb load} process, until its commit. */
@Command(name = "copy", description = "Times one COPY and 'arimadb load' on a local cluster with 3 replicas.")
public final class CopyBenchmark implements Callable<Integer> {
    @Option(names = "--rows", description = "Row count of all files together, such as 1e8.")
    private double rowCount = 1e8;

    @Option(names = "--files", description = "The number of CSV files.")
    private int fileCount = 32;

    @Option(names = "--runs", description = "Repetitions of each case.")
    private int runCount = 3;

    @Override
    public Integer call() throws Exception {
        ClusterOptions options = new ClusterOptions(0, 1, 3, null, null);
        try (ProcessCluster cluster = ProcessCluster.start(options, LaunchSettings.DEFAULT)) {
            measureTable(cluster, "bigint", (row, random) -> row + "," + random.nextGaussian());
            measureTable(
                    cluster,
                    "timestamptz",
                    (row, random) -> Instant.ofEpochSecond(60 * row) + "," + random.nextInt(9_000_000) / 1000.0);
        }
        return 0;
    }

    private void measureTable(
            ProcessCluster cluster, String keyType, BiFunction<Long, SplittableRandom, String> lineGenerator)
            throws Exception {
        List<Path> files = Tasks.mapConcurrently(
                ContiguousSet.closedOpen(0, fileCount).asList(),
                fileCount,
                index -> writeFile(cluster.getDirectory(), index, lineGenerator));
        Path binaryFile = cluster.getDirectory().resolve("readings.binary");
        try (Client client = new Client(cluster.connect())) {
            client.executeUpdate("CREATE TABLE readings (ts " + keyType + ", value float8)");
            printRates(client, keyType + " csv in", () -> copyFiles(client, "csv", files));
            printRates(client, keyType + " load", () -> loadFiles(cluster, files));
            try (OutputStream output = new BufferedOutputStream(Files.newOutputStream(binaryFile))) {
                double rate = measureRate(
                        () -> client.getCopyManager().copyOut("COPY readings TO STDOUT (FORMAT binary)", output));
                System.out.printf("%-24s %6.1f million rows/s%n", keyType + " binary out", rate);
            }
            printRates(client, keyType + " binary in", () -> copyFiles(client, "binary", List.of(binaryFile)));
            client.executeUpdate("DROP TABLE readings");
        }
    }

    private Path writeFile(Path directory, int fileIndex, BiFunction<Long, SplittableRandom, String> lineGenerator)
            throws IOException {
        Path file = directory.resolve("readings-" + fileIndex + ".csv");
        SplittableRandom random = new SplittableRandom(fileIndex);
        long endRow = ((long) rowCount) * (fileIndex + 1) / fileCount;
        try (Writer writer = Files.newBufferedWriter(file)) {
            for (long row = ((long) rowCount) * fileIndex / fileCount; row < endRow; row++) {
                writer.write(lineGenerator.apply(row, random) + '\n');
            }
        }
        return file;
    }

    private static long copyFiles(Client client, String format, List<Path> files) throws IOException, SQLException {
        try (InputStream input = ByteSource.concat(Lists.transform(files, MoreFiles::asByteSource))
                .openStream()) {
            return client.getCopyManager().copyIn("COPY readings FROM STDIN (FORMAT " + format + ')', input);
        }
    }

    /** Runs {@code arimadb load} into the table {@code readings}. */
    static String loadFiles(ProcessCluster cluster, List<Path> files, String... options) throws IOException {
        List<String> command = JavaCommand.create();
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), Main.class.getName()));
        command.addAll(List.of("load", "--table=readings"));
        command.addAll(List.of(options));
        command.addAll(Lists.transform(files, Path::toString));
        return Programs.run(cluster.getClientEnvironment(), command).checkSuccess();
    }

    private void printRates(Client client, String label, Callable<?> load) throws Exception {
        System.out.printf("%-24s", label);
        for (int runIndex = 0; runIndex < runCount; runIndex++) {
            client.executeUpdate("TRUNCATE readings");
            System.out.printf(" %6.1f", measureRate(load));
            long storedCount = new SearchClient(client.connection(), "readings").countRows();
            checkState(storedCount == (long) rowCount, "stored %s rows, expected %s", storedCount, (long) rowCount);
        }
        System.out.println(" million rows/s");
    }

    /** Returns millions of rows per second. */
    private double measureRate(Callable<?> transfer) throws Exception {
        long startNanos = System.nanoTime();
        transfer.call();
        return 1e3 * rowCount / (System.nanoTime() - startNanos);
    }
}
