package io.arimadb.benchmarks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import io.arimadb.cli.cluster.JavaCommand;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.Programs;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Runs each benchmark at a tiny scale. The benchmarks check their own answers, and no time is asserted. */
@Tag("process")
class BenchCommandTest {
    @AutoClose
    private static final ProcessCluster CLUSTER = ProcessCluster.start(1, 3);

    @Test
    void searchMatchesTheSequentialFit() throws IOException {
        assertThat(runBenchmark("search --connect --rows 2e4 --runs 1 --warm-searches 1 --verify"))
                .contains("after a correction", "): relative error");
    }

    @Test
    void analystsGetCheckedAnswers() throws IOException {
        assertThat(runBenchmark("analysts --connect --scale 1e-5 --runs 1 --searches 8 --window 2"))
                .contains("row count x 96", "sequential fit x 96", "\n0 failed requests, 0 failed checks");
    }

    @Test
    void analystsGetCheckedAnswersDuringSettlement() throws IOException {
        assertThat(
                        runBenchmark(
                                "analysts --connect --scenario SETTLEMENT --scale 1e-5 --runs 1 --searches 4 --window 3"
                                        + " --missing-share 0.05 --settled-days 50 --settlement-interval 1 --late-days 3 --late-interval 1 --append-interval 1"))
                .contains(
                        "\nsettlement",
                        "\nlate days",
                        "sequential fit x 48",
                        "\n0 failed requests, 0 failed checks",
                        "bench_settled_1: 12 models have the bits of a fresh load");
    }

    @Test
    void correctionsEndWithTheBitsOfAFreshLoad() throws IOException {
        assertThat(runBenchmark("corrections --connect --rows 1e5 --transactions 3 --days 100"))
                .contains("search after a transaction", "12 models have the bits of a fresh load");
    }

    @Test
    void faultsReportTheAddedTime() throws IOException {
        assertThat(runBenchmark("faults --rows 2e4 --workers 3 --runs 1 --faults SLOW_WORKER"))
                .contains("added by SLOW_WORKER");
    }

    @Test
    void copyStoresEveryRow() throws IOException {
        assertThat(runBenchmark("copy --rows 2e3 --files 4 --runs 1")).contains("bigint csv in", "timestamptz load");
    }

    @Test
    void commitsStoreEveryRowOnce() throws IOException {
        assertThat(runBenchmark("commits --coordinators 1 --clients 8 --tables 2 --seconds 1"))
                .contains("commits/s", "rows once");
    }

    @Test
    void peerFindsNoBetterModel() throws IOException {
        assumeTrue(Programs.isInstalled("Rscript", "--version"));
        assertThat(runBenchmark("peer --rows 2e4 --workers 1 --runs 1")).contains("R (3,1,2)", "R, fit calls only");
    }

    private static String runBenchmark(String arguments) throws IOException {
        List<String> command = JavaCommand.create();
        command.add(BenchCommand.class.getName());
        command.addAll(Splitter.on(' ').splitToList(arguments));
        command.addAll(1, List.of("-cp", System.getProperty("java.class.path")));
        return Programs.run(CLUSTER.getClientEnvironment(), command).checkSuccess();
    }
}
