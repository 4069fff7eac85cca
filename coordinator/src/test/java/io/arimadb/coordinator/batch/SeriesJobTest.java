package io.arimadb.coordinator.batch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.SettableFuture;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.chunk.ChunkCluster;
import io.arimadb.coordinator.chunk.SeriesContext;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.coordinator.table.InProcessCluster;
import io.arimadb.coordinator.table.Transaction;
import io.arimadb.rpc.chunk.ChunkClient;
import io.arimadb.rpc.proto.RowSource;
import io.arimadb.rpc.scheduler.Attempt;
import io.arimadb.rpc.scheduler.PeerTimes;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.TableSchema;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The tests pass the elapsed time themselves. It is below that after which an owner counts as silent. */
class SeriesJobTest {
    private static final int OWNER_ID = 1;
    private static final int OTHER_ID = 2;
    private static final long ELAPSED_NANOS = Duration.ofMillis(2500).toNanos();

    private static InProcessCluster cluster;
    private static ChunkCluster chunks;

    private final SeriesWorkers workers = new SeriesWorkers(chunks);
    private final PeerTimes peerTimes = new PeerTimes();

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, 2, 2);
        chunks = new ChunkCluster(cluster.catalog, cluster.membership, new ChunkClient(cluster.client.directory()));
        try (Transaction transaction = cluster.begin()) {
            transaction.createTable("t", new TableSchema(List.of(new Column("ts", ColumnType.BIGINT)), 0));
            transaction.commit();
        }
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    /** Starts an attempt that never ends by itself. */
    private Attempt<String> startAttempt(int workerId) {
        SeriesContext context = new SeriesContext(
                cluster.catalog.read().getTable("t"),
                UserIdentity.FIRST_ADMINISTRATOR,
                InProcessCluster.TIMEOUT,
                _ -> {});
        SeriesTask task =
                new SeriesTask(context, KeyRangeSet.ALL, RowSource.getDefaultInstance(), workerId, peerTimes, 100);
        SeriesJob<String> job = new SeriesJob<>(workers, task, (_, _) -> SettableFuture.create());
        Attempt<String> attempt = job
        .new SeriesAttempt(RowSource.newBuilder().setWorkerId(workerId).build());
        assertThat(attempt.startCall()).isNotDone();
        return attempt;
    }

    private void finishPeer(Duration duration) {
        startAttempt(OWNER_ID).acceptResult("result", duration.toNanos());
    }

    @Test
    void hedgesAnOwnerThatTakesFarLongerThanItsPeers() {
        Attempt<String> attempt = startAttempt(OWNER_ID);
        assertThat(attempt.getHedgeDelayNanos(ELAPSED_NANOS)).isGreaterThan(ELAPSED_NANOS);

        finishPeer(Duration.ofMillis(100));

        assertThat(attempt.getHedgeDelayNanos(ELAPSED_NANOS)).isLessThanOrEqualTo(ELAPSED_NANOS);
        assertThat(attempt.isHedgeSpeculative()).isTrue();
    }

    @Test
    void waitsWhileItsPeersTakeAboutAsLong() {
        finishPeer(Duration.ofSeconds(1));

        assertThat(startAttempt(OWNER_ID).getHedgeDelayNanos(ELAPSED_NANOS)).isGreaterThan(ELAPSED_NANOS);
    }

    @Test
    void waitsWhileNoOtherWorkerIsIdle() {
        finishPeer(Duration.ofMillis(100));
        for (WorkerStatus worker : chunks.getWorkers().getLiveWorkers()) {
            for (int core = 0; worker.id() == OTHER_ID && core < worker.coreCount(); core++) {
                assertThat(startAttempt(OTHER_ID).getWorkerId()).isEqualTo(OTHER_ID);
            }
        }

        assertThat(startAttempt(OWNER_ID).getHedgeDelayNanos(ELAPSED_NANOS)).isGreaterThan(ELAPSED_NANOS);
    }
}
