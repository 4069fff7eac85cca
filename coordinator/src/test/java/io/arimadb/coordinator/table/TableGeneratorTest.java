package io.arimadb.coordinator.table;

import static io.arimadb.coordinator.catalog.CatalogFixture.assertRefused;

import com.google.common.util.concurrent.ListenableFuture;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.RpcChannels;
import io.arimadb.rpc.RpcServer;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.rpc.proto.BlockServiceGrpc;
import io.arimadb.rpc.proto.BlockTarget;
import io.arimadb.rpc.proto.GenerateBlocksRequest;
import io.arimadb.rpc.proto.SeriesSpecMessage;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.rpc.scheduler.Clock;
import io.arimadb.rpc.scheduler.SystemClock;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class TableGeneratorTest {
    private static final int SPEEDUP = 1000;

    private static final Clock FAST_CLOCK = new Clock() {
        private final long startNanos = System.nanoTime();

        @Override
        public long getNanos() {
            return (System.nanoTime() - startNanos) * SPEEDUP;
        }

        @Override
        public ListenableFuture<?> startTimer(long delayNanos) {
            return SystemClock.INSTANCE.startTimer(Math.ceilDiv(delayNanos, SPEEDUP));
        }
    };

    @Test
    @Timeout(120)
    void failsIfALiveWorkerNeverAnswers(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1);
                RpcChannels channels = new RpcChannels(null);
                RpcServer stalled =
                        RpcServer.start("127.0.0.1", 0, null, List.of(new BlockServiceGrpc.BlockServiceImplBase() {
                            @Override
                            public void generateBlocks(
                                    GenerateBlocksRequest request, StreamObserver<WrittenBlock> observer) {}
                        }))) {
            WorkerDirectory workers =
                    new WorkerDirectory(channels::getChannel, FAST_CLOCK, new Random(1), Thread::startVirtualThread);
            workers.update(Map.of(1, new NodeAddress("127.0.0.1", stalled.getPort())));
            TableGenerator generator = new TableGenerator(
                    new BlockClient(workers, cluster.membership),
                    SeriesSpecMessage.newBuilder()
                            .setRowCount(10)
                            .setNoiseScale(1)
                            .build(),
                    _ -> List.of(BlockTarget.newBuilder().addReplicaWorkerIds(1).build()),
                    _ -> {});

            assertRefused(
                    ErrorCode.UNAVAILABLE, "has generated no block for 60 s", () -> generator.generateBlocks(_ -> {}));
        }
    }
}
