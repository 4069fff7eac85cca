package io.arimadb.coordinator.recovery;

import io.arimadb.common.TaskGroup;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.WorkerEntry;
import io.arimadb.coordinator.catalog.WorkerState;
import io.arimadb.rpc.CatalogPositions;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.RpcChannels;
import io.arimadb.rpc.TlsFiles;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.Acknowledgement;
import io.arimadb.rpc.proto.BlockServiceGrpc;
import io.arimadb.rpc.proto.CatalogPosition;
import io.arimadb.rpc.proto.ListBlocksRequest;
import io.arimadb.rpc.proto.WitnessServiceGrpc;
import io.arimadb.storage.BlockId;
import io.grpc.Channel;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What the workers of a surviving catalog hold and have seen.
 *
 * @param latestPosition the default instance if no worker has seen any
 * @param workerIds those that answered
 * @param failures one message for each worker that gave no answer
 */
public record WorkerSurvey(
        CatalogPosition latestPosition, Set<Integer> workerIds, Set<BlockId> storedBlockIds, List<String> failures) {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    /** Asks every worker that is not decommissioned, at its address in {@code state}. It changes nothing. */
    public static WorkerSurvey surveyWorkers(CatalogState state, @Nullable TlsFiles tls) {
        List<WorkerEntry> workers = state.getWorkers().stream()
                .filter(worker -> worker.state() != WorkerState.REMOVED)
                .toList();
        try (RpcChannels channels = new RpcChannels(tls)) {
            List<WorkerSurvey> surveys = TaskGroup.mapConcurrently(
                    workers,
                    worker -> surveyWorker(worker, channels.getChannel(worker.address()), state.getClusterId()));
            return new WorkerSurvey(
                    surveys.stream()
                            .map(WorkerSurvey::latestPosition)
                            .max(CatalogPositions.ORDER)
                            .orElse(CatalogPosition.getDefaultInstance()),
                    surveys.stream()
                            .flatMap(survey -> survey.workerIds.stream())
                            .collect(Collectors.toSet()),
                    surveys.stream()
                            .flatMap(survey -> survey.storedBlockIds.stream())
                            .collect(Collectors.toSet()),
                    surveys.stream().flatMap(survey -> survey.failures.stream()).toList());
        }
    }

    /**
     * Makes the workers that answered witnesses of {@code recovered}, so that the other coordinators elect no earlier log if they
     * start first. Returns whether at least one has saved its position.
     */
    public boolean saveRecovery(CatalogState recovered, @Nullable TlsFiles tls) {
        List<WorkerEntry> workers = recovered.getWorkers().stream()
                .filter(worker -> workerIds.contains(worker.id()))
                .toList();
        CatalogPosition position = recovered.getLineage().position();
        try (RpcChannels channels = new RpcChannels(tls)) {
            return TaskGroup.mapConcurrently(
                            workers, worker -> savePosition(channels.getChannel(worker.address()), position))
                    .contains(true);
        }
    }

    private static boolean savePosition(Channel channel, CatalogPosition position) {
        try {
            return WitnessServiceGrpc.newBlockingStub(channel)
                    .withDeadlineAfter(TIMEOUT)
                    .savePosition(position)
                    .equals(position);
        } catch (StatusRuntimeException _) {
            return false;
        }
    }

    private static WorkerSurvey surveyWorker(WorkerEntry worker, Channel channel, String clusterId) {
        try {
            CatalogPosition position = WitnessServiceGrpc.newBlockingStub(channel)
                    .withDeadlineAfter(TIMEOUT)
                    .getPosition(Acknowledgement.getDefaultInstance());
            if (!position.getClusterId().isEmpty() && !position.getClusterId().equals(clusterId)) {
                return createFailure(worker, "it belongs to cluster " + position.getClusterId());
            }
            Set<BlockId> blockIds = BlockServiceGrpc.newBlockingStub(channel)
                    .withDeadlineAfter(TIMEOUT)
                    .listBlocks(ListBlocksRequest.getDefaultInstance())
                    .getIdsList()
                    .stream()
                    .map(BlockMessages::fromMessage)
                    .collect(Collectors.toSet());
            return new WorkerSurvey(position, Set.of(worker.id()), blockIds, List.of());
        } catch (RuntimeException e) {
            return createFailure(worker, RpcCalls.toException(e).getMessage());
        }
    }

    private static WorkerSurvey createFailure(WorkerEntry worker, @Nullable String reason) {
        return new WorkerSurvey(
                CatalogPosition.getDefaultInstance(),
                Set.of(),
                Set.of(),
                List.of("worker %d at %s: %s".formatted(worker.id(), worker.address(), reason)));
    }
}
