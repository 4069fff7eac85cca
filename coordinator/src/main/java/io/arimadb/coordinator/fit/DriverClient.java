package io.arimadb.coordinator.fit;

import com.google.common.base.Stopwatch;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.TaskGroup;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.proto.AnalysisRequest;
import io.arimadb.rpc.proto.AnalysisResponse;
import io.arimadb.rpc.proto.BlockReservation;
import io.arimadb.rpc.proto.BlockTarget;
import io.arimadb.rpc.proto.DriverServiceGrpc;
import io.arimadb.rpc.proto.ProgressRequest;
import io.arimadb.rpc.proto.ProgressResponse;
import io.arimadb.rpc.proto.WrittenBlock;
import io.grpc.Channel;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/** Calls the {@link DriverHost} of the current leader, which may be this coordinator. */
final class DriverClient {
    private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration LEADER_CHECK_INTERVAL = Duration.ofMillis(200);
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(30);

    private final Catalog catalog;
    private final IntFunction<Channel> coordinatorChannels;
    private final Map<String, Supplier<BlockTarget>> targetSuppliersByWriteId = new ConcurrentHashMap<>();

    DriverClient(Catalog catalog, IntFunction<Channel> coordinatorChannels) {
        this.catalog = catalog;
        this.coordinatorChannels = coordinatorChannels;
    }

    /** Returns empty if no leader answers promptly. Progress is advisory, so nothing waits or fails for it. */
    Optional<ProgressResponse> fetchProgress(ProgressRequest request) {
        try {
            return Optional.of(RpcCalls.call(() -> createStub(getLeaderId())
                    .withDeadlineAfter(PROGRESS_TIMEOUT)
                    .getProgress(request)));
        } catch (ArimadbException e) {
            return Optional.empty();
        }
    }

    AnalysisResponse runAnalysis(AnalysisRequest request) {
        AnalysisResponse response = callAnyLeader(request);
        if (!response.getErrorCode().isEmpty()) {
            throw new ArimadbException(ErrorCode.valueOf(response.getErrorCode()), response.getErrorMessage());
        }
        return response;
    }

    /** Repeats the call while the leader is changing or unreachable. */
    private AnalysisResponse callAnyLeader(AnalysisRequest request) {
        Stopwatch sinceFirstFailure = Stopwatch.createUnstarted();
        while (true) {
            try {
                return callLeader(getLeaderId(), request);
            } catch (ArimadbException e) {
                if (!e.isRetryable() || sinceFirstFailure.elapsed().compareTo(RETRY_TIMEOUT) > 0) {
                    throw e;
                }
                if (!sinceFirstFailure.isRunning()) {
                    sinceFirstFailure.start();
                }
                Blocking.sleep(LEADER_CHECK_INTERVAL);
            }
        }
    }

    List<WrittenBlock> writeResiduals(AnalysisRequest.Builder request, Supplier<BlockTarget> targetSupplier) {
        String writeId = UUID.randomUUID().toString();
        request.getWriteResidualsBuilder()
                .setCoordinatorId(catalog.getCoordinatorId())
                .setWriteId(writeId);
        targetSuppliersByWriteId.put(writeId, targetSupplier);
        try {
            return runAnalysis(request.build()).getBlocksList();
        } finally {
            targetSuppliersByWriteId.remove(writeId);
        }
    }

    BlockTarget reserveLocalBlock(BlockReservation reservation) {
        Supplier<BlockTarget> supplier = targetSuppliersByWriteId.get(reservation.getWriteId());
        if (supplier == null) {
            throw new ArimadbException(ErrorCode.QUERY_CANCELED, "the statement that writes the residuals has ended");
        }
        return supplier.get();
    }

    BlockTarget reserveRemoteBlock(BlockReservation reservation) {
        return RpcCalls.call(() -> createStub(reservation.getCoordinatorId())
                .withDeadlineAfter(RETRY_TIMEOUT)
                .reserveBlock(reservation));
    }

    private AnalysisResponse callLeader(int leaderId, AnalysisRequest request) {
        try (TaskGroup<AnalysisResponse> call = new TaskGroup<>()) {
            call.start(() -> RpcCalls.call(() -> createStub(leaderId).analyze(request)));
            while (getLeaderId() == leaderId) {
                Future<AnalysisResponse> response = call.pollFinished(LEADER_CHECK_INTERVAL);
                if (response != null) {
                    return Blocking.await(response);
                }
            }
            throw new ArimadbException(
                    ErrorCode.UNAVAILABLE, "coordinator %d is no longer the leader".formatted(leaderId));
        }
    }

    private int getLeaderId() {
        return catalog.getLeaderId()
                .orElseThrow(() -> new ArimadbException(ErrorCode.UNAVAILABLE, "the coordinators have no leader"));
    }

    private DriverServiceGrpc.DriverServiceBlockingStub createStub(int coordinatorId) {
        return DriverServiceGrpc.newBlockingStub(coordinatorChannels.apply(coordinatorId));
    }
}
