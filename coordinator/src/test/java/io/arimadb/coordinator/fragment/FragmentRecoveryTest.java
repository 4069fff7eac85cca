package io.arimadb.coordinator.fragment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.reflect.Reflection;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.membership.Membership;
import io.arimadb.coordinator.table.BlockClient;
import io.arimadb.coordinator.table.InProcessCluster;
import io.arimadb.coordinator.table.ReadView;
import io.arimadb.coordinator.table.Transaction;
import io.arimadb.expression.bound.BoundExpression.InputColumn;
import io.arimadb.expression.plan.Operator.Exchange;
import io.arimadb.expression.plan.Pipeline;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import io.arimadb.rpc.block.GeneratedSchemas;
import io.arimadb.rpc.fragment.UnreadableSpoolException;
import io.arimadb.rpc.proto.ExchangeInput;
import io.arimadb.rpc.proto.FragmentTask;
import io.arimadb.rpc.proto.ReadSpoolRequest;
import io.arimadb.rpc.proto.SpoolPartitions;
import io.arimadb.rpc.scheduler.Attempt;
import io.arimadb.rpc.scheduler.JobState;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.RowBatch;
import java.io.IOException;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A statement on the workers survives the loss of their outputs and of their disk space. */
class FragmentRecoveryTest {
    private static final String TABLE_NAME = "readings";
    private static final int BLOCK_ROW_COUNT = 100;
    private static final Pipeline EXCHANGED_KEYS =
            Pipeline.create(List.of(new Exchange(List.of(0))), List.of(new InputColumn(0, SqlType.of(PgType.INT8))));

    @TempDir
    Path directory;

    /** Every worker has every block, and so runs some of the tasks. */
    @Test
    void recomputesTheOutputsOfManyWorkers() throws IOException {
        int workerCount = 11;
        try (InProcessCluster cluster = new InProcessCluster(directory, workerCount, workerCount)) {
            long[] expectedKeys = createTable(cluster, 2 * workerCount);

            long[] keys = readExchangedKeys(cluster, () -> {
                for (int workerId = 2; workerId <= workerCount; workerId++) {
                    cluster.stopWorker(workerId);
                }
            });

            assertThat(keys).containsExactly(expectedKeys);
        }
    }

    @Test
    void readsATableWhoseOnlyReplicaHasNoDiskSpace() throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1)) {
            long[] expectedKeys = createTable(cluster, 2);
            cluster.stopWorker(1);
            cluster.startWorker(1, /* diskBudgetBytes= */ 1);

            assertThat(readExchangedKeys(cluster, () -> {})).containsExactly(expectedKeys);
        }
    }

    /** At their timeouts, the calls would fail with the transport's exception instead. */
    @Test
    void endsTheCallsThatWaitForAWorkerOnceItIsDown() throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1)) {
            AtomicInteger checkCount = new AtomicInteger();
            Membership downAtSecondCheck =
                    Reflection.newProxy(Membership.class, (_, _, _) -> checkCount.incrementAndGet() % 2 == 1);
            FragmentTask task = FragmentTask.newBuilder()
                    .setExchangeInput(ExchangeInput.newBuilder()
                            .setPartitions(SpoolPartitions.newBuilder().addWorkerIds(1)))
                    .build();
            cluster.setPaused(1, true);
            try (FragmentStatement statement =
                    new FragmentStatement(new BlockClient(cluster.client.directory(), downAtSecondCheck), List.of())) {
                assertThatThrownBy(() -> statement.readSpool(1, ReadSpoolRequest.getDefaultInstance()))
                        .isInstanceOf(UnreadableSpoolException.class);
                assertThatThrownBy(() -> statement.runTask(1, task)).isInstanceOf(UnreadableSpoolException.class);
            } finally {
                cluster.setPaused(1, false);
            }
        }
    }

    @Test
    void triesAllReplicasInTurnOnceEachHasFailed() throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, 3, 3)) {
            var _ = createTable(cluster, 1);
            JobState allAvoided = Reflection.newProxy(JobState.class, (_, _, _) -> Set.of(1, 2, 3));
            List<Integer> workerIds = new ArrayList<>();
            try (Transaction transaction = cluster.begin();
                    ReadView view = transaction.openView();
                    FragmentStatement statement = new FragmentStatement(cluster.client, List.of())) {
                FragmentJob job = new FragmentJob(
                        statement,
                        FragmentTask.getDefaultInstance(),
                        new ScanInput(view.listBlocks(TABLE_NAME, KeyRangeSet.ALL), List.of(), new BitSet()),
                        new SpooledOutputs(statement.createSpool(List.of(), 1), 1));
                while (workerIds.size() < 6) {
                    Attempt<?> attempt = Iterables.getOnlyElement(job.assignTasks(List.of(0), allAvoided));
                    workerIds.add(attempt.getWorkerId());
                    attempt.acceptFailure(new ArimadbException(ErrorCode.IO_ERROR, "the write failed"));
                }
            }

            assertThat(workerIds.subList(0, 3))
                    .containsExactlyInAnyOrder(1, 2, 3)
                    .isEqualTo(workerIds.subList(3, 6));
        }
    }

    /** Returns the table's keys. */
    private static long[] createTable(InProcessCluster cluster, int blockCount) {
        for (int block = 0; block < blockCount; block++) {
            RowBatch.Builder rows = RowBatch.builder(GeneratedSchemas.SINGLE_SERIES.getColumnTypes());
            for (int row = 0; row < BLOCK_ROW_COUNT; row++) {
                rows.appendLong(0, (long) block * BLOCK_ROW_COUNT + row);
                rows.appendDouble(1, row);
                rows.endRow();
            }
            try (Transaction transaction = cluster.begin()) {
                if (block == 0) {
                    transaction.createTable(TABLE_NAME, GeneratedSchemas.SINGLE_SERIES);
                }
                transaction.append(TABLE_NAME, rows.build());
                transaction.commit();
            }
        }
        return LongStream.range(0, (long) blockCount * BLOCK_ROW_COUNT).toArray();
    }

    /** Returns the sorted keys. {@code fault} runs once the first fragment has written its outputs. */
    private static long[] readExchangedKeys(InProcessCluster cluster, Runnable fault) {
        try (Transaction transaction = cluster.begin();
                ReadView view = transaction.openView();
                PipelineRun run = new PipelineRun(
                        view.listBlocks(TABLE_NAME, KeyRangeSet.ALL),
                        List.of(),
                        List.of(),
                        ZoneOffset.UTC,
                        purpose -> cluster.budget.openReservation(UserIdentity.FIRST_ADMINISTRATOR, purpose))) {
            assertThat(run.runExchanges(EXCHANGED_KEYS)).isTrue();
            fault.run();
            try (ResultReader reader = run.readRows(EXCHANGED_KEYS)) {
                return Stream.generate(reader::readBatch)
                        .takeWhile(Objects::nonNull)
                        .flatMapToLong(batch -> Arrays.stream(batch.getColumn(0).copyLongs()))
                        .sorted()
                        .toArray();
            }
        }
    }
}
