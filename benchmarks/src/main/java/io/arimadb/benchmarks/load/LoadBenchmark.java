package io.arimadb.benchmarks.load;

import static com.google.common.base.Preconditions.checkState;
import static io.arimadb.expression.token.SqlQuoting.quoteString;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.math.DoubleMath;
import io.arimadb.cli.client.Client;
import io.arimadb.cli.client.ResultTable;
import io.arimadb.cli.cluster.ClusterOptions;
import io.arimadb.cli.cluster.LaunchSettings;
import io.arimadb.testing.ProcessCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Each rate counts from the start of the {@code arimadb load} process until it has committed and ended. */
@Command(
        name = "load",
        description = "Times 'arimadb load' of meter readings into a table with a primary key, with 3 replicas.")
public final class LoadBenchmark implements Callable<Integer> {
    private static final int CHUNK_ROW_COUNT = 1 << 18;
    private static final DateTimeFormatter TIME_FORMAT = DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss");

    @Option(names = "--rows", description = "The number of half-hourly readings, such as 3e8.")
    private double rowCount = 3e7;

    @Option(names = "--meters", description = "The number of meters.")
    private int meterCount = 100_000;

    @Option(names = "--inputs", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
    private List<Input> inputs = List.of(Input.values());

    @Option(names = "--runs", description = "Repetitions of each load.")
    private int runCount = 3;

    @Option(names = "--directory", description = "Keeps the files here, and reuses those that exist.")
    private @Nullable Path keptDirectory;

    /** One file each. */
    enum Input {
        BY_TIME,
        BY_METER,
        SHUFFLED,
        /** The rows of {@link #BY_TIME}. */
        PARQUET
    }

    @Override
    public Integer call() throws IOException, SQLException {
        try (ProcessCluster cluster =
                        ProcessCluster.start(new ClusterOptions(0, 1, 3, null, null), LaunchSettings.DEFAULT);
                Client client = new Client(cluster.connect())) {
            for (Input input : inputs) {
                Path file = findFile(input, keptDirectory == null ? cluster.getDirectory() : keptDirectory);
                System.out.printf("%-10s", Ascii.toLowerCase(input.name()));
                for (int runIndex = 0; runIndex < runCount; runIndex++) {
                    long startNanos = System.nanoTime();
                    var _ = CopyBenchmark.loadFiles(cluster, List.of(file), "--series-columns=meter_id");
                    System.out.printf(" %6.1f", 1e3 * countRows() / (System.nanoTime() - startNanos));
                    checkTable(client);
                    client.executeUpdate("DROP TABLE readings");
                }
                System.out.println(" million rows/s");
            }
        }
        return 0;
    }

    private long countRows() {
        return (long) rowCount / meterCount * meterCount;
    }

    private void checkTable(Client client) throws SQLException {
        ResultTable totals = client.executeQuery("SELECT count(*), sum(kwh) FROM readings");
        long storedCount = totals.getColumn("count", Long.class).getFirst();
        double sum = totals.getColumn("sum", Double.class).getFirst();
        double expectedSum = LongStream.range(0, countRows())
                        .parallel()
                        .map(LoadBenchmark::computeWattHours)
                        .sum()
                / 1000.0;
        checkState(
                storedCount == countRows() && DoubleMath.fuzzyEquals(sum, expectedSum, 1e-9 * expectedSum),
                "stored %s rows with the sum %s, expected %s and %s",
                storedCount,
                sum,
                countRows(),
                expectedSum);
    }

    private Path findFile(Input input, Path directory) throws IOException, SQLException {
        Path file = directory.resolve("%s-%d-%d".formatted(Ascii.toLowerCase(input.name()), countRows(), meterCount));
        if (Files.exists(file)) {
            return file;
        }
        if (input == Input.PARQUET) {
            try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                    var statement = duckDb.createStatement()) {
                statement.execute("COPY (FROM read_csv(%s)) TO %s (FORMAT parquet)"
                        .formatted(
                                quoteString(findFile(Input.BY_TIME, directory).toString()),
                                quoteString(file.toString())));
            }
            return file;
        }
        List<String> times = LongStream.range(0, countRows() / meterCount)
                .mapToObj(index -> LocalDateTime.of(2024, 1, 1, 0, 0)
                        .plusMinutes(30 * index)
                        .format(TIME_FORMAT))
                .toList();
        try (OutputStream output = Files.newOutputStream(file)) {
            output.write("meter_id,ts,kwh\n".getBytes(UTF_8));
            Iterator<byte[]> chunks = LongStream.range(0, Math.ceilDiv(countRows(), CHUNK_ROW_COUNT))
                    .boxed()
                    .gather(Gatherers.mapConcurrent(
                            Runtime.getRuntime().availableProcessors(), index -> formatChunk(input, index, times)))
                    .iterator();
            while (chunks.hasNext()) {
                output.write(chunks.next());
            }
        }
        return file;
    }

    private byte[] formatChunk(Input input, long chunkIndex, List<String> times) {
        StringBuilder text = new StringBuilder();
        for (long line = chunkIndex * CHUNK_ROW_COUNT;
                line < Math.min(countRows(), (chunkIndex + 1) * CHUNK_ROW_COUNT);
                line++) {
            long row = switch (input) {
                case BY_METER -> line % times.size() * meterCount + line / times.size();
                // A prime factor permutes the rows.
                case SHUFFLED -> line * 179_424_673 % countRows();
                default -> line;
            };
            text.append("NMI")
                    .append(4_100_000 + 7 * (row % meterCount))
                    .append(',')
                    .append(times.get((int) (row / meterCount)));
            text.append(',').append(computeWattHours(row) / 1000.0).append('\n');
        }
        return text.toString().getBytes(UTF_8);
    }

    private static long computeWattHours(long row) {
        return new SplittableRandom(row).nextInt(1, 12_000);
    }
}
