package io.arimadb.cli.server;

import io.arimadb.cli.cluster.LocalCluster;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.CatalogRecovery;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.CoordinatorSet;
import io.arimadb.coordinator.catalog.raft.recovery.OfflineRecovery;
import io.arimadb.coordinator.recovery.LossReport;
import io.arimadb.coordinator.recovery.UncommittedTail;
import io.arimadb.coordinator.recovery.WorkerSurvey;
import io.arimadb.coordinator.recovery.WorkerSurveyor;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.TlsFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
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
    private static final String UNKNOWN_COMMITS = "the last writes in this catalog were committed";
    private static final String UNKNOWN_VERSION = "the cluster version was raised above %d";
    private static final String UNDECIDABLE_ENTRIES =
            "neither this catalog nor the workers show whether the listed entries were committed; pass --last-index %d to discard all, %d to keep all, or an index between them";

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

    @Option(
            names = "--workers",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "Workers to ask besides those that the catalog or another worker knows. One is enough.")
    List<String> workerAddresses = new ArrayList<>();

    @Option(names = "--accept-loss", description = "Changes the catalog. Without it, the command only reports.")
    boolean acceptsLoss;

    @Option(
            names = "--accept-worker-loss",
            description = "Does without the workers that give no answer. Use it only if their disks are lost.")
    boolean acceptsWorkerLoss;

    @Option(
            names = "--last-index",
            paramLabel = "N",
            description =
                    "The last log entry to keep. Required if the report lists entries that may not have been committed.")
    @Nullable
    Long lastIndex;

    @Override
    public Integer call() throws IOException {
        if (tlsDirectory == null) {
            tlsDirectory = LocalCluster.findTlsDirectory(dataDirectory).orElse(null);
        }
        TlsFiles tls = tlsDirectory == null ? null : new TlsFiles(tlsDirectory);
        try (OfflineRecovery recovery = OfflineRecovery.open(dataDirectory);
                WorkerSurveyor surveyor =
                        new WorkerSurveyor(recovery.getSurvivingStates().getLast(), tls)) {
            List<CatalogState> states = recovery.getSurvivingStates();
            WorkerSurvey survey = surveyor.surveyWorkers(
                    workerAddresses.stream().map(NodeAddress::parse).toList());
            List<CatalogState> candidates = UncommittedTail.listCandidates(
                    states, acceptsWorkerLoss ? survey.acceptWorkerLoss(states.getLast()) : survey);
            CatalogState survivor =
                    lastIndex == null ? candidates.getFirst() : UncommittedTail.selectCandidate(candidates, lastIndex);
            CatalogState recovered = CatalogRecovery.repeatRaise(
                    recovery.createRecoveredState(survivor, surveyor.getLatestPosition(survey)),
                    surveyor.getClusterVersion());
            LossReport.describeLoss(survivor, recovered, recovery.countUnreadableEntries(), survey)
                    .forEach(System.out::println);
            if (!acceptsWorkerLoss && UncommittedTail.needsMoreWorkers(states, survey)) {
                reportObstacle(survey.describeShortage(UNKNOWN_COMMITS));
            } else if (!acceptsWorkerLoss && survey.mayHaveMissedRaise(recovered)) {
                reportObstacle(survey.describeShortage(
                        UNKNOWN_VERSION.formatted(recovered.getClusterVersion().number())));
            } else if (lastIndex == null && candidates.size() > 1) {
                LossReport.describeUndecidableEntries(candidates).forEach(System.out::println);
                reportObstacle(UNDECIDABLE_ENTRIES.formatted(
                        survivor.getLogIndex(), candidates.getLast().getLogIndex()));
            }
            if (acceptsLoss) {
                Path backup = recovery.installState(recovered);
                String instruction =
                        "Too few workers have saved the recovery, so empty the data directories of any other coordinators, and then start all";
                if (surveyor.saveRecovery(recovered, survey)) {
                    recovery.markAsWitnessed(recovered);
                    instruction = "Start all coordinators as usual";
                }
                if (surveyor.getLatestGeneration() > recovered.getCoordinators().getGeneration()) {
                    instruction = describeUndoneChange(recovered.getCoordinators());
                }
                System.out.printf("Recovered. %s. The original files are in %s.%n", instruction, backup);
            } else {
                System.out.println(
                        "Nothing was changed. To continue from this catalog, repeat the command with --accept-loss.");
            }
        }
        return 0;
    }

    private static String describeUndoneChange(CoordinatorSet coordinators) {
        return "This undoes a change of the coordinators, so empty the data directories of all others, and start those from before the change, with "
                + (coordinators.getGeneration() == 0
                        ? "their original --coordinators"
                        : coordinators.getPeers().stream()
                                .map(peer -> peer.rpcAddress().toString())
                                .collect(Collectors.joining(",", "--coordinators ", "")));
    }

    /** Refuses {@code --accept-loss}, or adds {@code reason} to the report. */
    private void reportObstacle(String reason) {
        if (acceptsLoss) {
            throw new ArimadbException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE, "nothing was changed, since " + reason);
        }
        System.out.printf("Unknown: %s.%n", reason);
    }
}
