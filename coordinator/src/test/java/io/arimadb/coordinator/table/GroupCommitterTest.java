package io.arimadb.coordinator.table;

import static io.arimadb.coordinator.table.InProcessCluster.waitUntil;
import static io.arimadb.coordinator.table.TestTables.assertFailure;
import static io.arimadb.coordinator.table.TestTables.createRows;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.InMemoryCatalog;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.TableStatements;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.rpc.block.GeneratedSchemas;
import io.arimadb.storage.RowBatch;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The test decides when the block of each batch is written, and the outcome of its record. */
class GroupCommitterTest {
    private static final UserIdentity USER = UserIdentity.FIRST_ADMINISTRATOR;
    private static final InMemoryCatalog CATALOG = new InMemoryCatalog(1);
    private static final TableSnapshot TABLE = createTable("t");

    private final BlockingQueue<Batch> batches = new LinkedBlockingQueue<>();
    private GroupCommitter committer = new GroupCommitter(this::commitBatch, Duration.ofDays(1));

    private record Batch(
            List<Long> keys,
            CompletableFuture<Boolean> write,
            CompletableFuture<Boolean> recordSent,
            CompletableFuture<Boolean> outcome) {
        void commit() {
            write.complete(true);
            outcome.complete(true);
        }
    }

    private record Commit(Thread thread, FutureTask<Boolean> result) {
        void assertSuccess() {
            assertThat(Blocking.await(result)).isTrue();
        }

        void assertCode(ErrorCode expectedCode) {
            assertFailure(expectedCode, () -> Blocking.await(result));
        }
    }

    @Test
    void queuedTransactionsShareABatchAndItsFailure() {
        List<Commit> commits = startBatchOfThree();
        Batch batch = takeBatch(1, 2, 3);
        Commit later = queueCommit(4);

        batch.write().complete(true);
        Batch laterBatch = takeBatch(4);
        batch.outcome().completeExceptionally(new ArimadbException(ErrorCode.OUTCOME_UNKNOWN, "no majority"));

        commits.forEach(commit -> commit.assertCode(ErrorCode.OUTCOME_UNKNOWN));
        laterBatch.commit();
        later.assertSuccess();
    }

    @Test
    void otherUsersAndTablesHaveTheirOwnBatches() {
        Commit first = startCommit(USER, TABLE, 1);
        Batch firstBatch = takeBatch(1);

        Commit ofOtherUser = startCommit(new UserIdentity("other", 7), TABLE, 2);
        takeBatch(2).commit();
        Commit ofOtherTable = startCommit(USER, createTable("other"), 3);
        takeBatch(3).commit();
        firstBatch.commit();

        List.of(first, ofOtherUser, ofOtherTable).forEach(Commit::assertSuccess);
    }

    @Test
    void slowBatchDoesNotHoldBackTheNext() {
        committer = new GroupCommitter(this::commitBatch, Duration.ofMillis(10));
        Commit slow = startCommit(USER, TABLE, 1);
        Batch slowBatch = takeBatch(1);

        Commit next = startCommit(USER, TABLE, 2);
        takeBatch(2).commit();

        next.assertSuccess();
        slowBatch.commit();
        slow.assertSuccess();
    }

    @Test
    void rowsOfATransactionThatIsCanceledBeforeTheRecordAreNotCommitted() {
        List<Commit> commits = startBatchOfThree();
        Batch batch = takeBatch(1, 2, 3);
        Commit queued = queueCommit(4);

        for (Commit canceled : List.of(queued, commits.get(1))) {
            canceled.thread().interrupt();
            canceled.assertCode(ErrorCode.QUERY_CANCELED);
        }
        batch.commit();
        takeBatch(1, 3).commit();

        assertThat(batch.recordSent()).isNotDone();
        commits.getFirst().assertSuccess();
        commits.getLast().assertSuccess();
    }

    @Test
    void cancellationOfTheFirstTransactionSparesTheOthers() {
        List<Commit> commits = startBatchOfThree();
        takeBatch(1, 2, 3);

        commits.getFirst().thread().interrupt();
        takeBatch(2, 3).commit();

        commits.getFirst().assertCode(ErrorCode.QUERY_CANCELED);
        commits.subList(1, 3).forEach(Commit::assertSuccess);
    }

    @Test
    void cancellationAfterTheRecordLeavesTheOutcomeUnknown() {
        List<Commit> commits = startBatchOfThree();
        Batch batch = takeBatch(1, 2, 3);
        batch.write().complete(true);
        batch.recordSent().join();

        commits.getLast().thread().interrupt();
        commits.getLast().assertCode(ErrorCode.OUTCOME_UNKNOWN);
        batch.commit();

        commits.subList(0, 2).forEach(Commit::assertSuccess);
    }

    @Test
    void transactionsOfADiscardedBatchAreNotExposedToLaterCancellations() {
        List<Commit> commits = startBatchOfThree();
        Batch discarded = takeBatch(1, 2, 3);
        Commit later = queueCommit(4);
        commits.get(1).thread().interrupt();
        commits.get(1).assertCode(ErrorCode.QUERY_CANCELED);
        discarded.commit();

        Batch repeated = requireNonNull(Uninterruptibles.takeUninterruptibly(batches));
        later.thread().interrupt();
        later.assertCode(ErrorCode.QUERY_CANCELED);
        commits.forEach(commit -> commit.thread().interrupt());

        assertThat(repeated.keys()).doesNotContain(4L);
    }

    @Test
    void transactionsOfABatchThatIsDiscardedTwiceCommitAlone() {
        Commit earlier = startCommit(USER, TABLE, 0);
        Batch earlierBatch = takeBatch(0);
        List<Commit> commits =
                LongStream.rangeClosed(1, 4).mapToObj(this::queueCommit).toList();
        earlierBatch.commit();
        earlier.assertSuccess();

        for (int batchSize = 4; batchSize > 2; batchSize--) {
            Batch discarded = takeBatch(LongStream.rangeClosed(1, batchSize).toArray());
            commits.get(batchSize - 1).thread().interrupt();
            commits.get(batchSize - 1).assertCode(ErrorCode.QUERY_CANCELED);
            discarded.commit();
        }
        takeBatch(1).commit();
        takeBatch(2).commit();

        commits.subList(0, 2).forEach(Commit::assertSuccess);
    }

    private static TableSnapshot createTable(String name) {
        long transactionId = CATALOG.execute(CatalogCommands.beginTransaction());
        CATALOG.execute(CatalogCommands.commitTransaction(
                transactionId, USER, List.of(TableStatements.createTable(name, GeneratedSchemas.SINGLE_SERIES))));
        return CATALOG.read().getTable(name);
    }

    private List<Commit> startBatchOfThree() {
        Commit earlier = startCommit(USER, TABLE, 0);
        Batch earlierBatch = takeBatch(0);
        List<Commit> commits =
                LongStream.rangeClosed(1, 3).mapToObj(this::queueCommit).toList();
        earlierBatch.commit();
        earlier.assertSuccess();
        return commits;
    }

    private Commit queueCommit(long key) {
        int earlierCount = committer.getQueuedCount();
        Commit commit = startCommit(USER, TABLE, key);
        waitUntil(() -> committer.getQueuedCount() > earlierCount);
        return commit;
    }

    private Commit startCommit(UserIdentity user, TableSnapshot table, long key) {
        FutureTask<Boolean> result =
                new FutureTask<>(() -> committer.commitRows(user, table, createRows(LongStream.of(key), 1)), true);
        return new Commit(Thread.startVirtualThread(result), result);
    }

    private Batch takeBatch(long... expectedKeys) {
        Batch batch = requireNonNull(Uninterruptibles.takeUninterruptibly(batches));
        assertThat(batch.keys()).isEqualTo(LongStream.of(expectedKeys).boxed().toList());
        return batch;
    }

    @SuppressWarnings("UnusedVariable") // The signature is that of GroupCommitter.Writer.
    private void commitBatch(UserIdentity user, TableSnapshot table, RowBatch rows, Runnable precondition) {
        Batch batch = new Batch(
                IntStream.range(0, rows.getRowCount())
                        .mapToObj(index -> rows.getLong(0, index))
                        .toList(),
                new CompletableFuture<>(),
                new CompletableFuture<>(),
                new CompletableFuture<>());
        batches.add(batch);
        Blocking.await(batch.write());
        precondition.run();
        batch.recordSent().complete(true);
        Blocking.await(batch.outcome());
    }
}
