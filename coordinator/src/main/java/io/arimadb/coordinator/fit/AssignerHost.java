package io.arimadb.coordinator.fit;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.proto.AnalysisRequest;
import io.arimadb.rpc.proto.AnalysisResponse;
import io.arimadb.rpc.proto.AssignerServiceGrpc;
import io.arimadb.rpc.proto.OutcomeBatch;
import io.arimadb.rpc.proto.OutcomeReceipt;
import io.arimadb.rpc.proto.ProgressRequest;
import io.arimadb.rpc.proto.ProgressResponse;
import io.grpc.stub.StreamObserver;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Runs a {@link Leadership} while this coordinator is the leader, and serves the calls on it. */
final class AssignerHost extends AssignerServiceGrpc.AssignerServiceImplBase implements Catalog.LeaderService {
    private final int coordinatorId;
    private final LongFunction<Leadership> leadershipFactory;
    private volatile @Nullable Leadership leadership;

    /** @param leadershipFactory takes the epoch */
    AssignerHost(int coordinatorId, LongFunction<Leadership> leadershipFactory) {
        this.coordinatorId = coordinatorId;
        this.leadershipFactory = leadershipFactory;
    }

    @Override
    public Catalog.Registration start(long epoch) {
        Leadership started = leadershipFactory.apply(epoch);
        leadership = started;
        return () -> {
            leadership = null;
            started.close();
        };
    }

    @Override
    public void getProgress(ProgressRequest request, StreamObserver<ProgressResponse> observer) {
        RpcCalls.respond(observer, () -> getLeadership().collectProgress(request));
    }

    @Override
    public void analyze(AnalysisRequest request, StreamObserver<AnalysisResponse> observer) {
        RpcCalls.respondInterruptibly(observer, () -> getLeadership().forwardAnalysis(request));
    }

    @Override
    public void commitOutcomes(OutcomeBatch request, StreamObserver<OutcomeReceipt> observer) {
        RpcCalls.respond(observer, () -> getLeadership().commitOutcomes(request));
    }

    AssignerStatus getStatus() {
        Leadership current = leadership;
        return current == null ? AssignerStatus.NONE : current.getStatus();
    }

    /** Throws {@code UNAVAILABLE} unless this coordinator is the leader. */
    Leadership getLeadership() {
        Leadership current = leadership;
        if (current == null) {
            throw new ArimadbException(
                    ErrorCode.UNAVAILABLE, "coordinator %d is not the leader".formatted(coordinatorId));
        }
        return current;
    }
}
