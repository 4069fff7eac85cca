package io.arimadb.benchmarks;

import io.arimadb.benchmarks.analysts.AnalystsBenchmark;
import io.arimadb.benchmarks.analysts.CorrectionsBenchmark;
import io.arimadb.benchmarks.faults.FaultBenchmark;
import io.arimadb.benchmarks.kernel.KernelCommand;
import io.arimadb.benchmarks.load.CommitBenchmark;
import io.arimadb.benchmarks.load.CopyBenchmark;
import io.arimadb.benchmarks.load.LoadBenchmark;
import io.arimadb.benchmarks.overload.OverloadBenchmark;
import io.arimadb.benchmarks.peer.PeerBenchmark;
import io.arimadb.benchmarks.prepare.PreparationBenchmark;
import io.arimadb.benchmarks.search.GapsBenchmark;
import io.arimadb.benchmarks.search.SearchBenchmark;
import io.arimadb.benchmarks.search.SequentialBenchmark;
import io.arimadb.benchmarks.search.ThroughputBenchmark;
import io.arimadb.benchmarks.survey.RankCommand;
import io.arimadb.benchmarks.survey.SurveyCommand;
import io.arimadb.cli.Main;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code bin/arimadb bench}. */
@Command(
        name = "arimadb bench",
        description = "Reproduces the figures of docs/performance.md.",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        scope = ScopeType.INHERIT,
        subcommands = {
            SearchBenchmark.class,
            ThroughputBenchmark.class,
            SequentialBenchmark.class,
            SurveyCommand.class,
            RankCommand.class,
            AnalystsBenchmark.class,
            CorrectionsBenchmark.class,
            GapsBenchmark.class,
            FaultBenchmark.class,
            CopyBenchmark.class,
            LoadBenchmark.class,
            PreparationBenchmark.class,
            CommitBenchmark.class,
            OverloadBenchmark.class,
            PeerBenchmark.class,
            KernelCommand.class
        })
public final class BenchCommand {
    private BenchCommand() {}

    public static void main(String[] arguments) {
        System.exit(Main.createCommandLine(new BenchCommand()).execute(arguments));
    }
}
