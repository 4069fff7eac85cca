package io.arimadb.testing.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.arimadb.model.series.ChunkBoundaries;
import io.arimadb.testing.ProcessCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("process")
class WarmUpTest {
    /** Omits those about the machine, such as a busy file of performance counters or a slow collection. */
    private static final String JVM_WARNING = "\\[warning](?!\\[(os|perf|pagesize|gc)\\b)";

    /** A JVM option that keeps a generated loop from being optimized makes {@code LoopCompiler} log a warning. */
    @Test
    void workerWithALongSeriesOptimizesEveryCommonLoop() throws Exception {
        try (var cluster = ProcessCluster.start(1, 1, ChunkBoundaries.DEFAULT_CHUNK_ROWS);
                var connection = cluster.connect();
                var statement = connection.createStatement()) {
            Path logFile = cluster.getWorkers().getFirst().getLogFile();
            statement.execute("SELECT * FROM arima_generate('readings', row_count => 8000000)");

            await().atMost(Duration.ofMinutes(5))
                    .untilAsserted(() -> assertThat(Files.readString(logFile))
                            .contains("Kernel warm-up finished", "Redistribution warm-up finished"));

            assertThat(Files.readString(logFile))
                    .doesNotContain("did not optimize", "CompileCommand")
                    .doesNotContainPattern(JVM_WARNING);
        }
    }
}
