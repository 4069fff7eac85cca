package io.arimadb.coordinator.fit;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.proto.AnalysisRequest;
import io.arimadb.rpc.proto.AnalysisResponse;
import io.arimadb.rpc.proto.AssignerServiceGrpc;
import io.arimadb.rpc.proto.BlockReservation;
import io.arimadb.rpc.proto.BlockTarget;
import io.arimadb.rpc.proto.DriverServiceGrpc;
import io.arimadb.rpc.proto.OutcomeBatch;
import io.arimadb.rpc.proto.OutcomeReceipt;
import io.arimadb.rpc.proto.ProgressRequest;
import io.arimadb.rpc.proto.ProgressResponse;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.rpc.scheduler.Scheduler;
import io.grpc.Channel;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** Calls the {@link AssignerHost} of the current leader, which may be this coordinator, and other coordinators' drivers. */
final class DriverClient {
    private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration RESERVATION_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration MEMORY_TIMEOUT = Duration.ofMinutes(1);

    private final Catalog catalog;
    private final Scheduler scheduler;
    private final IntSupplier coordinatorCount;
    private final IntFunction<Channel> coordinatorChannels;
    private final MemoryBudget budget;
    private final Map<String, Supplier<BlockTarget>> targetSuppliersByWriteId = new ConcurrentHashMap<>();

    DriverClient(
            Catalog catalog,
            Scheduler scheduler,
            IntSupplier coordinatorCount,
            IntFunction<Channel> coordinatorChannels,
            MemoryBudget budget) {
        this.budget = budget;
        this.coordinatorCount = coordinatorCount;
        this.catalog = catalog;
        this.scheduler = scheduler;
        this.coordinatorChannels = coordinatorChannels;
    }

    int getCoordinatorCount() {
        return coordinatorCount.getAsInt();
    }

    MemoryBudget getBudget() {
        return budget;
    }

    Channel getChannel(int coordinatorId) {
        return coordinatorChannels.apply(coordinatorId);
    }

    /** Has the leader commit {@code batch}. If this coordinator leads, {@code localHost} does so without a message. */
    OutcomeReceipt commitOutcomes(OutcomeBatch batch, AssignerHost localHost) {
        return LeaderCall.callLeader(
                catalog,
                scheduler,
                leaderId -> leaderId == catalog.getCoordinatorId()
                        ? localHost.getLeadership().commitOutcomes(batch)
                        : createStub(leaderId).commitOutcomes(batch));
    }

    /** Returns empty if no leader answers promptly. Progress is advisory, so nothing waits or fails for it. */
    Optional<ProgressResponse> fetchProgress(ProgressRequest request) {
        try {
            return Optional.of(RpcCalls.call(() -> createStub(LeaderCall.getLeaderId(catalog))
                    .withDeadlineAfter(PROGRESS_TIMEOUT)
                    .getProgress(request)));
        } catch (ArimadbException e) {
            return Optional.empty();
        }
    }

    AnalysisResponse runAnalysis(AnalysisCall call) {
        UserIdentity owner =
                SearchDefinitions.toRequest(call.request().getSeries()).owner();
        for (AnalysisRequest.TableDetail detail : call.tables().listDetails(catalog.getLocalState())) {
            try (var _ = budget.reserveBytes(
                    owner, "sending a table's snapshot", call.tables().estimateBytes(detail), MEMORY_TIMEOUT)) {
                AnalysisRequest request = call.tables().encodeRequest(call.request(), detail);
                AnalysisResponse response = LeaderCall.callLeader(
                        catalog, scheduler, leaderId -> createStub(leaderId).analyze(request));
                if (!response.getErrorCode().isEmpty()) {
                    throw new ArimadbException(ErrorCode.valueOf(response.getErrorCode()), response.getErrorMessage());
                }
                if (!response.getNeedsTableDetail()) {
                    return response;
                }
            }
        }
        throw new IllegalStateException(
                "the driver has refused a whole snapshot of " + call.tables().table());
    }

    List<WrittenBlock> writeResiduals(AnalysisCall call, Supplier<BlockTarget> targetSupplier) {
        String writeId = UUID.randomUUID().toString();
        BlockReservation.Builder reservation = BlockReservation.newBuilder()
                .setCoordinatorId(catalog.getCoordinatorId())
                .setWriteId(writeId);
        targetSuppliersByWriteId.put(writeId, targetSupplier);
        try {
            return runAnalysis(call.withKind(request -> request.setWriteResiduals(reservation)))
                    .getBlocksList();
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
        return RpcCalls.call(() -> DriverServiceGrpc.newBlockingStub(getChannel(reservation.getCoordinatorId()))
                .withDeadlineAfter(RESERVATION_TIMEOUT)
                .reserveBlock(reservation));
    }

    private AssignerServiceGrpc.AssignerServiceBlockingStub createStub(int leaderId) {
        return AssignerServiceGrpc.newBlockingStub(getChannel(leaderId));
    }
}
