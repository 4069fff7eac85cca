package io.arimadb.coordinator.fit;

import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.proto.AnalysisResponse;
import io.arimadb.rpc.proto.AssignedAnalysis;
import io.arimadb.rpc.proto.BlockReservation;
import io.arimadb.rpc.proto.BlockTarget;
import io.arimadb.rpc.proto.DriverAssignment;
import io.arimadb.rpc.proto.DriverServiceGrpc;
import io.arimadb.rpc.proto.DriverStatus;
import io.arimadb.rpc.proto.ProgressRequest;
import io.arimadb.rpc.proto.ProgressResponse;
import io.grpc.stub.StreamObserver;

/** Serves other coordinators' calls on this one's {@link SearchDriver}. */
final class DriverHost extends DriverServiceGrpc.DriverServiceImplBase {
    private final SearchDriver driver;
    private final DriverClient client;

    DriverHost(SearchDriver driver, DriverClient client) {
        this.driver = driver;
        this.client = client;
    }

    @Override
    public void applyAssignment(DriverAssignment request, StreamObserver<DriverStatus> observer) {
        RpcCalls.respond(observer, () -> driver.applyAssignment(request));
    }

    @Override
    public void getProgress(ProgressRequest request, StreamObserver<ProgressResponse> observer) {
        RpcCalls.respond(observer, () -> driver.getProgress(request));
    }

    @Override
    public void runAnalysis(AssignedAnalysis request, StreamObserver<AnalysisResponse> observer) {
        RpcCalls.respondInterruptibly(observer, () -> driver.runAnalysis(request));
    }

    @Override
    public void reserveBlock(BlockReservation request, StreamObserver<BlockTarget> observer) {
        RpcCalls.respond(observer, () -> client.reserveLocalBlock(request));
    }
}
