package io.arimadb.coordinator.recovery;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.arimadb.common.TaskGroup;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.Lineage;
import io.arimadb.coordinator.catalog.WorkerState;
import io.arimadb.coordinator.catalog.raft.witness.WitnessQuorums;
import io.arimadb.rpc.CatalogPositions;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.RpcChannels;
import io.arimadb.rpc.TlsFiles;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.Acknowledgement;
import io.arimadb.rpc.proto.BlockServiceGrpc;
import io.arimadb.rpc.proto.CatalogPosition;
import io.arimadb.rpc.proto.ListBlocksRequest;
import io.arimadb.rpc.proto.WitnessServiceGrpc;
import io.arimadb.rpc.proto.WitnessSummary;
import io.arimadb.storage.BlockId;
import io.grpc.Channel;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A recovery's calls to the workers. The surviving catalog lacks the workers that joined or moved later, to which its blocks may
 * have been transferred, so the survey also follows the addresses that each worker knows.
 */
public final class WorkerSurveyor implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    private final CatalogState state;
    private final RpcChannels channels;
    private final SetMultimap<NodeAddress, Integer> expectedIdsByAddress = LinkedHashMultimap.create();
    private final Map<NodeAddress, Answer> answers = new ConcurrentHashMap<>();
    private final Map<NodeAddress, String> failureReasons = new ConcurrentHashMap<>();

    private record Answer(WitnessSummary summary, boolean isFromCopy, List<BlockId> blockIds) {}

    public WorkerSurveyor(CatalogState state, @Nullable TlsFiles tls) {
        this.state = state;
        channels = new RpcChannels(tls);
    }

    /** Starts from the catalog's workers that are not decommissioned, and from {@code extraAddresses}. It changes nothing. */
    public WorkerSurvey surveyWorkers(List<NodeAddress> extraAddresses) {
        state.getWorkers().forEach(worker -> expectWorker(worker.id(), worker.address()));
        Set<NodeAddress> addresses = new LinkedHashSet<>(expectedIdsByAddress.keySet());
        addresses.addAll(extraAddresses);
        do {
            List<NodeAddress> newAddresses = addresses.stream()
                    .filter(address -> !answers.containsKey(address) && !failureReasons.containsKey(address))
                    .toList();
            for (Map<Integer, String> directory : TaskGroup.mapConcurrently(newAddresses, this::surveyWorker)) {
                directory.forEach((workerId, address) -> expectWorker(workerId, NodeAddress.parse(address)));
            }
        } while (addresses.addAll(expectedIdsByAddress.keySet()));
        return createSurvey(addresses);
    }

    /** Returns the latest of {@code survey}'s commit and the recoveries that a worker has saved. A new recovery must follow it. */
    public CatalogPosition getLatestPosition(WorkerSurvey survey) {
        return answers.values().stream()
                .map(answer -> answer.summary.getCatalog().getRecovery())
                .reduce(survey.latestPosition(), BinaryOperator.maxBy(CatalogPositions.ORDER));
    }

    /** Returns the highest version that a worker has seen. */
    public ClusterVersion getClusterVersion() {
        return ClusterVersion.fromMessage(answers.values().stream()
                .mapToInt(answer -> answer.summary.getCatalog().getClusterVersion())
                .max()
                .orElse(0));
    }

    /** Returns the latest generation of coordinators that the catalog has or that a worker calls. */
    public long getLatestGeneration() {
        return answers.values().stream()
                .mapToLong(answer -> answer.summary.getCatalog().getCoordinatorGeneration())
                .reduce(state.getCoordinators().getGeneration(), Math::max);
    }

    /**
     * Makes the workers that answered the survey witnesses of {@code recovered}, so that the other coordinators elect no earlier log if they
     * start first. Returns whether so many have saved its position that a restarted coordinator's survey will find it.
     */
    public boolean saveRecovery(CatalogState recovered, WorkerSurvey survey) {
        CatalogPosition position = recovered.getLineage().position();
        List<Boolean> results =
                TaskGroup.mapConcurrently(List.copyOf(answers.keySet()), address -> savePosition(address, position));
        return !results.isEmpty()
                && !results.contains(false)
                && survey.hasQuorum(state)
                && new WitnessQuorums(false).spansZones(state, survey.workerIds());
    }

    @Override
    public void close() {
        channels.close();
    }

    private void expectWorker(int workerId, NodeAddress address) {
        if (state.findWorker(workerId)
                .filter(worker -> worker.state() == WorkerState.REMOVED)
                .isEmpty()) {
            expectedIdsByAddress.put(address, workerId);
        }
    }

    /** Records the answer or the failure, and returns the addresses that the worker knows, by worker id. */
    private Map<Integer, String> surveyWorker(NodeAddress address) {
        try {
            Channel channel = channels.getChannel(address);
            WitnessServiceGrpc.WitnessServiceBlockingStub witness =
                    WitnessServiceGrpc.newBlockingStub(channel).withDeadlineAfter(TIMEOUT);
            WitnessSummary summary = witness.getSummary(Acknowledgement.getDefaultInstance());
            boolean isFromCopy =
                    witness.getPosition(Acknowledgement.getDefaultInstance()).getIsFromCopy();
            String clusterId = summary.getLatestCommit().getClusterId();
            if (!clusterId.isEmpty() && !clusterId.equals(state.getClusterId())) {
                failureReasons.put(address, "it belongs to cluster " + clusterId);
                return Map.of();
            }
            List<BlockId> blockIds = BlockServiceGrpc.newBlockingStub(channel)
                    .withDeadlineAfter(TIMEOUT)
                    .listBlocks(ListBlocksRequest.getDefaultInstance())
                    .getIdsList()
                    .stream()
                    .map(BlockMessages::fromMessage)
                    .toList();
            answers.put(address, new Answer(summary, isFromCopy, blockIds));
            return summary.getCatalog().getWorkerAddressesMap();
        } catch (RuntimeException e) {
            failureReasons.put(address, String.valueOf(RpcCalls.toException(e).getMessage()));
            return Map.of();
        }
    }

    private WorkerSurvey createSurvey(Set<NodeAddress> addresses) {
        List<WitnessSummary> summaries =
                answers.values().stream().map(Answer::summary).toList();
        Set<Integer> workerIds =
                summaries.stream().map(WitnessSummary::getWorkerId).collect(Collectors.toSet());
        return new WorkerSurvey(
                summaries.stream()
                        .map(WitnessSummary::getLatestCommit)
                        .max(CatalogPositions.ORDER)
                        .orElse(CatalogPosition.getDefaultInstance()),
                summaries.stream()
                        .map(summary ->
                                Lineage.decodeLineage(summary.getCatalog().getLineage()))
                        .max(Comparator.comparing(Lineage::position, CatalogPositions.ORDER))
                        .orElse(Lineage.EMPTY),
                workerIds,
                answers.values().stream()
                        .filter(Answer::isFromCopy)
                        .map(answer -> answer.summary.getWorkerId())
                        .collect(Collectors.toSet()),
                answers.values().stream()
                        .flatMap(answer -> answer.blockIds.stream())
                        .collect(Collectors.toSet()),
                addresses.stream()
                        .flatMap(address -> describeFailures(address, workerIds).stream())
                        .toList());
    }

    /** A worker has answered if it did so at any address. */
    private List<String> describeFailures(NodeAddress address, Set<Integer> answeringIds) {
        String reason = failureReasons.getOrDefault(address, "another data directory has that address");
        if (!expectedIdsByAddress.containsKey(address) && !answers.containsKey(address)) {
            return List.of("the worker at %s: %s".formatted(address, reason));
        }
        return expectedIdsByAddress.get(address).stream()
                .filter(workerId -> !answeringIds.contains(workerId))
                .map(workerId -> "worker %d at %s: %s".formatted(workerId, address, reason))
                .toList();
    }

    private boolean savePosition(NodeAddress address, CatalogPosition position) {
        try {
            return WitnessServiceGrpc.newBlockingStub(channels.getChannel(address))
                    .withDeadlineAfter(TIMEOUT)
                    .saveRecovery(position)
                    .equals(position);
        } catch (StatusRuntimeException _) {
            return false;
        }
    }
}
