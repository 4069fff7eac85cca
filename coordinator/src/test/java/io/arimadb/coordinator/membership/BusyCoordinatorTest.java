package io.arimadb.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.InMemoryCatalog;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.RpcChannels;
import io.arimadb.rpc.RpcServer;
import io.arimadb.rpc.VersionRange;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.rpc.proto.DirectoryUpdate;
import io.arimadb.rpc.proto.Heartbeat;
import io.arimadb.rpc.proto.MembershipServiceGrpc;
import io.grpc.CallOptions;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import io.grpc.stub.ClientCalls;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The coordinator's own delays must not count as a worker's silence. */
class BusyCoordinatorTest {
    private static final String HOST = "127.0.0.1";
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final NodeAddress WORKER_ADDRESS = new NodeAddress(HOST, 1);
    private static final Heartbeat HEARTBEAT = Heartbeat.newBuilder()
            .setWorkerId(1)
            .setDiskId("disk")
            .setAddress(WORKER_ADDRESS.toString())
            .setSupportedVersions(VersionRange.SUPPORTED.toMessage())
            .build();

    private final InMemoryCatalog catalog = new InMemoryCatalog(1);
    private final AtomicLong nanos = new AtomicLong();
    private final ReceiverClock clock = new ReceiverClock(nanos::get);
    private final HeartbeatMembership membership = new HeartbeatMembership(catalog, clock);

    BusyCoordinatorTest() {
        catalog.execute(CatalogCommands.replaceDiskId(WORKER_ADDRESS, "", "disk"));
        catalog.execute(CatalogCommands.reportWorkerVersions(1, VersionRange.SUPPORTED));
    }

    @AfterEach
    void closeMembership() {
        membership.close();
    }

    @Test
    void silenceCountsOnlyWhileTheCoordinatorRuns() {
        membership.recordHeartbeat(1, HEARTBEAT);
        runForSeconds(2);
        nanos.addAndGet(Duration.ofMinutes(1).toNanos());
        assertThat(membership.isLive(1)).isTrue();
        runForSeconds(3);
        assertThat(membership.isLive(1)).isTrue();
        runForSeconds(1);
        assertThat(membership.isLive(1)).isFalse();
    }

    @Test
    void workerThatDisconnectedDuringALongPauseHasTimeToReconnect() {
        membership.recordHeartbeat(1, HEARTBEAT);
        nanos.addAndGet(Duration.ofMinutes(1).toNanos());
        membership.recordDisconnection(1, 1);
        runForSeconds(4);
        assertThat(membership.isLive(1)).isTrue();

        membership.recordHeartbeat(2, HEARTBEAT);
        runForSeconds(3);
        assertThat(membership.isLive(1)).isTrue();
        membership.recordDisconnection(2, 1);
        assertThat(membership.isLive(1)).isFalse();
    }

    @Test
    void workerCountsAsReachedOnlyAfterAHeartbeatThatFollowsALongPause() {
        membership.recordHeartbeat(1, HEARTBEAT);
        assertThat(membership.countReachedWorkers()).isOne();
        nanos.addAndGet(Duration.ofSeconds(8).toNanos());
        assertThat(membership.countReachedWorkers()).isZero();

        // The heartbeat was buffered during the pause.
        clock.advanceTime();
        membership.recordHeartbeat(1, HEARTBEAT);
        membership.recordDisconnection(1, 1);
        runForSeconds(2);
        assertThat(membership.isLive(1)).isTrue();
        assertThat(membership.countReachedWorkers()).isZero();

        membership.recordHeartbeat(2, HEARTBEAT);
        assertThat(membership.countReachedWorkers()).isOne();
        runForSeconds(7);
        assertThat(membership.countReachedWorkers()).isZero();
    }

    @Test
    void heartbeatArrivesWhileCarrierThreadsAndTheApplyThreadAreBusy() throws StatusException, InterruptedException {
        CountDownLatch testEnded = new CountDownLatch(1);
        try (RpcChannels channels = new RpcChannels(null)) {
            MembershipService service = new MembershipService(catalog, membership, new WorkerDirectory(channels));
            try (RpcServer server = RpcServer.start(HOST, 0, null, List.of(service), service.getMethodExecutors())) {
                BlockingClientCall<Heartbeat, DirectoryUpdate> stream = ClientCalls.blockingBidiStreamingCall(
                        channels.getChannel(new NodeAddress(HOST, server.getPort())),
                        MembershipServiceGrpc.getSendHeartbeatsMethod(),
                        CallOptions.DEFAULT);
                stream.write(HEARTBEAT);
                await().atMost(TIMEOUT).until(() -> membership.isLive(1));

                blockApplyThread(testEnded);
                saturateCarrierThreads(testEnded);
                stream.write(HEARTBEAT.toBuilder().setLostBlockCount(7).build());
                await().atMost(TIMEOUT)
                        .until(() -> membership.getWorkers().getFirst().lostBlockCount() == 7);
                testEnded.countDown();
            }
        } finally {
            testEnded.countDown();
        }
    }

    private void blockApplyThread(CountDownLatch released) {
        long logIndex = catalog.getLocalState().getLogIndex();
        AtomicBoolean isBlocked = new AtomicBoolean();
        var _ = catalog.addChangeListener(state -> {
            if (state.getLogIndex() > logIndex) {
                isBlocked.set(true);
                Uninterruptibles.awaitUninterruptibly(released);
            }
        });
        Thread.ofPlatform().start(() -> catalog.execute(CatalogCommands.beginTransaction()));
        await().atMost(TIMEOUT).untilTrue(isBlocked);
    }

    private static void saturateCarrierThreads(CountDownLatch released) throws InterruptedException {
        int carrierCount = Runtime.getRuntime().availableProcessors();
        CountDownLatch started = new CountDownLatch(carrierCount);
        for (int index = 0; index < carrierCount; index++) {
            Thread.startVirtualThread(() -> {
                started.countDown();
                while (released.getCount() > 0) {
                    Thread.onSpinWait();
                }
            });
        }
        started.await();
    }

    private void runForSeconds(int secondCount) {
        for (int tick = 0; tick < 10 * secondCount; tick++) {
            clock.advanceTime();
            nanos.addAndGet(Duration.ofMillis(100).toNanos());
        }
        clock.advanceTime();
    }
}
