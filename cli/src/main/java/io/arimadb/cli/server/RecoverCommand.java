package io.arimadb.cli.server;

import io.arimadb.cli.cluster.LocalCluster;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.raft.OfflineRecovery;
import io.arimadb.coordinator.recovery.LossReport;
import io.arimadb.coordinator.recovery.WorkerSurvey;
import io.arimadb.rpc.TlsFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code arimadb recover}. */
@Command(
        name = "recover",
        description = {
            "Continues a cluster from one coordinator's catalog after the later ones are lost, and reports the loss.",
            "Stop all coordinators first, and leave the workers running."
        })
public final class RecoverCommand implements Callable<Integer> {
    @Option(
            names = "--data-dir",
            required = true,
            paramLabel = "DIR",
            description = "The data directory of the coordinator with the latest catalog.")
    Path dataDirectory;

    @Option(
            names = "--tls-dir",
            paramLabel = "DIR",
            description = "The coordinator's certificates, to reach the workers (default: a local cluster's).")
    @Nullable
    Path tlsDirectory;

    @Option(names = "--accept-loss", description = "Changes the catalog. Without it, the command only reports.")
    boolean acceptsLoss;

    @Override
    public Integer call() throws IOException {
        if (tlsDirectory == null) {
            tlsDirectory = LocalCluster.findTlsDirectory(dataDirectory).orElse(null);
        }
        try (OfflineRecovery recovery = OfflineRecovery.open(dataDirectory)) {
            CatalogState survivor = recovery.getSurvivingState();
            WorkerSurvey survey =
                    WorkerSurvey.surveyWorkers(survivor, tlsDirectory == null ? null : new TlsFiles(tlsDirectory));
            CatalogState recovered = recovery.createRecoveredState(survey.latestPosition());
            LossReport.describeLoss(survivor, recovered, recovery.countUnreadableEntries(), survey)
                    .forEach(System.out::println);
            System.out.println(
                    acceptsLoss
                            ? "Recovered. Start all coordinators as usual. The original files are in %s."
                                    .formatted(recovery.installState(recovered))
                            : "Nothing was changed. To continue from this catalog, repeat the command with --accept-loss.");
        }
        return 0;
    }
}
