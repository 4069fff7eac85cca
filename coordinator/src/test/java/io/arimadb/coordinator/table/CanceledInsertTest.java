package io.arimadb.coordinator.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.Privilege;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.fragment.PipelineRun;
import io.arimadb.expression.bound.BoundExpression.InputColumn;
import io.arimadb.expression.plan.Pipeline;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.KeyRangeSet;
import java.io.IOException;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An INSERT ... SELECT on the workers adds nothing to its transaction after it has been canceled. */
class CanceledInsertTest {
    private static final Pipeline ALL_COLUMNS = Pipeline.create(
            List.of(),
            List.of(new InputColumn(0, SqlType.of(PgType.INT8)), new InputColumn(1, SqlType.of(PgType.FLOAT8))));

    @TempDir
    Path directory;

    /** The cancellation arrives while a block is being added. Any thread but the statement's is delayed until after the rollback. */
    @Test
    void rollbackDiscardsTheBlockThatWasBeingAdded() throws IOException, InterruptedException {
        Thread statementThread = Thread.currentThread();
        CountDownLatch rollback = new CountDownLatch(1);
        CountDownLatch addition = new CountDownLatch(1);
        try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1);
                Transaction transaction = cluster.begin()) {
            String source = TestTables.createTable(cluster, TestTables.createRows(LongStream.range(0, 10), 1));
            String target = TestTables.createTable(cluster);
            Transaction delayed = Reflection.newProxy(Transaction.class, (_, method, arguments) -> {
                if (!method.getName().equals("addBlock")) {
                    return method.invoke(transaction, arguments);
                }
                if (!Thread.currentThread().equals(statementThread)) {
                    statementThread.interrupt();
                    Uninterruptibles.awaitUninterruptibly(rollback);
                }
                transaction.addBlock(target, (WrittenBlock) arguments[1]);
                if (Thread.currentThread().equals(statementThread)) {
                    statementThread.interrupt();
                }
                addition.countDown();
                return null;
            });

            transaction.addSavepoint();
            TestTables.assertFailure(ErrorCode.QUERY_CANCELED, () -> copyRows(cluster, delayed, source, target));
            assertThat(Thread.interrupted()).isTrue();
            transaction.rollBackToSavepoint(0);
            rollback.countDown();
            addition.await();
            transaction.commit();

            assertThat(TestTables.readRows(cluster, target)).isEmpty();
        }
    }

    private static void copyRows(InProcessCluster cluster, Transaction transaction, String source, String target) {
        try (ReadView view = transaction.openView();
                PipelineRun run = new PipelineRun(
                        view.listBlocks(source, KeyRangeSet.ALL),
                        List.of(),
                        List.of(),
                        ZoneOffset.UTC,
                        purpose -> cluster.budget.openReservation(UserIdentity.FIRST_ADMINISTRATOR, purpose))) {
            var _ = run.writeRows(
                    ALL_COLUMNS,
                    transaction,
                    target,
                    transaction.getWritableSchema(target, Privilege.INSERT),
                    /* upsert= */ null,
                    _ -> false);
        }
    }
}
