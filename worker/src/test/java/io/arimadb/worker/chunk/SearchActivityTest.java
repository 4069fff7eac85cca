package io.arimadb.worker.chunk;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.RpcChannels;
import io.arimadb.rpc.RpcServer;
import io.arimadb.rpc.proto.BuildChunksRequest;
import io.arimadb.rpc.proto.BuildChunksResponse;
import io.arimadb.rpc.proto.ChunkServiceGrpc;
import io.arimadb.rpc.proto.SortRangesRequest;
import io.arimadb.rpc.proto.SortRangesResponse;
import io.grpc.BindableService;
import io.grpc.ServerInterceptors;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SearchActivityTest {
    private final SearchActivity activity = new SearchActivity();
    private final BlockingQueue<StreamObserver<?>> runningCalls = new LinkedBlockingQueue<>();

    private final ChunkServiceGrpc.ChunkServiceImplBase service = new ChunkServiceGrpc.ChunkServiceImplBase() {
        @Override
        public void sortRanges(SortRangesRequest request, StreamObserver<SortRangesResponse> observer) {
            runningCalls.add(observer);
        }

        @Override
        public void buildChunks(BuildChunksRequest request, StreamObserver<BuildChunksResponse> observer) {
            runningCalls.add(observer);
        }
    };

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Timeout(120)
    void sortCountsUntilItEndsAndSecondCopiesDoNot(boolean isCanceled) throws InterruptedException {
        BindableService intercepted = () -> ServerInterceptors.intercept(service, activity);
        try (RpcServer server = RpcServer.start("localhost", 0, null, List.of(intercepted));
                RpcChannels channels = new RpcChannels(null)) {
            var stub =
                    ChunkServiceGrpc.newFutureStub(channels.getChannel(new NodeAddress("localhost", server.getPort())));
            Future<?> build = stub.buildChunks(BuildChunksRequest.getDefaultInstance());
            runningCalls.take();
            assertThat(activity.isIdle(Duration.ZERO)).isTrue();

            Future<?> sort = stub.sortRanges(SortRangesRequest.getDefaultInstance());
            StreamObserver<?> response = runningCalls.take();
            assertThat(activity.isIdle(Duration.ZERO)).isFalse();

            if (isCanceled) {
                sort.cancel(true);
            } else {
                response.onCompleted();
            }
            activity.waitUntilIdle(Duration.ZERO);
            assertThat(activity.isIdle(Duration.ofHours(1))).isFalse();
            assertThat(build).isNotDone();
        }
    }
}
