package io.arimadb.benchmarks;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import com.google.common.base.Verify;
import io.arimadb.cli.cluster.ClusterOptions;
import io.arimadb.cli.cluster.LaunchSettings;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.TestLaunchSettings;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.LongFunction;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyManager;

/** Measures rows per second through one COPY, from its start until its commit, on a local cluster with 3 replicas. */
public final class CopyBenchmark {
    private static final int DEFAULT_ROW_COUNT = 20_000_000;
    private static final int REPEAT_COUNT = 4;
    private static final int MESSAGE_BYTES = 64 << 10;
    private static final String COPY_OUT = "COPY readings TO STDOUT (FORMAT binary)";

    private final Connection connection;
    private final CopyManager copies;
    private final int rowCount;

    private CopyBenchmark(Connection connection, int rowCount) throws SQLException {
        this.connection = connection;
        this.copies = connection.unwrap(PGConnection.class).getCopyAPI();
        this.rowCount = rowCount;
    }

    /** Takes an optional row count of at most 50 million. */
    public static void main(String[] arguments) throws Exception {
        int rowCount = arguments.length == 0 ? DEFAULT_ROW_COUNT : Integer.parseInt(arguments[0]);
        SplittableRandom random = new SplittableRandom(1);
        LaunchSettings settings = new TestLaunchSettings() {
            @Override
            public int getCoreCount() {
                return Runtime.getRuntime().availableProcessors();
            }
        };
        try (ProcessCluster cluster = ProcessCluster.start(new ClusterOptions(0, 1, 3, 4, 3), settings);
                Connection connection = cluster.connect()) {
            CopyBenchmark benchmark = new CopyBenchmark(connection, rowCount);
            benchmark.measureTable("bigint", index -> index + "," + random.nextGaussian());
            benchmark.measureTable(
                    "timestamptz",
                    index -> Instant.ofEpochSecond(1800 * index) + "," + random.nextInt(9_000_000) / 1000.0);
        }
    }

    private void measureTable(String keyType, LongFunction<String> lineGenerator) throws Exception {
        ByteArrayOutputStream data = new ByteArrayOutputStream();
        for (long index = 0; index < rowCount; index++) {
            data.writeBytes((lineGenerator.apply(index) + '\n').getBytes(UTF_8));
        }
        measureLoad(keyType, "csv", data.toByteArray());
        data.reset();
        copies.copyOut(COPY_OUT, data);
        measureLoad(keyType, "binary", data.toByteArray());
        printRates(keyType + " binary out", () -> copies.copyOut(COPY_OUT, OutputStream.nullOutputStream()));
    }

    private void measureLoad(String keyType, String format, byte[] data) throws Exception {
        printRates(keyType + ' ' + format + " in", () -> {
            try (var statement = connection.createStatement()) {
                statement.execute(
                        "DROP TABLE IF EXISTS readings; CREATE TABLE readings (ts " + keyType + ", value float8)");
            }
            CopyIn copy = copies.copyIn("COPY readings FROM STDIN (FORMAT " + format + ')');
            for (int offset = 0; offset < data.length; offset += MESSAGE_BYTES) {
                copy.writeToCopy(data, offset, Math.min(MESSAGE_BYTES, data.length - offset));
            }
            return copy.endCopy();
        });
    }

    private void printRates(String label, Callable<Long> copy) throws Exception {
        StringBuilder line = new StringBuilder(Strings.padEnd(label, 24, ' '));
        for (int repeat = 0; repeat < REPEAT_COUNT; repeat++) {
            long startNanos = System.nanoTime();
            long copiedCount = copy.call();
            Verify.verify(copiedCount == rowCount, "copied %s rows, expected %s", copiedCount, rowCount);
            line.append(String.format(Locale.ROOT, " %6.1f", 1e3 * rowCount / (System.nanoTime() - startNanos)));
        }
        System.out.println(line + " million rows/s");
    }
}
