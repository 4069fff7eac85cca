package io.arimadb.coordinator.table;

import com.google.common.collect.Lists;
import io.arimadb.common.Blocking;
import io.arimadb.common.FairExecutor;
import io.arimadb.common.IdleMemoryReclaimer;
import io.arimadb.common.KeyedSemaphore;
import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.placement.ReplicaPolicy;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.TableStatement;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.KeyBounds;
import io.arimadb.storage.KeyCodec;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.block.BlockEncoder;
import io.arimadb.storage.block.EncodedBlock;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;

/** Tables whose rows are in replicated blocks on the workers. */
public final class ReplicatedTables implements TableService, AutoCloseable {
    /** Rows being written take at most this part of the heap. Sorting and encoding need about three times as much. */
    private static final int HEAP_DIVISOR = 16;

    private static final int MIN_COVER_RANGE_COUNT = 16;
    private static final int MAX_COVER_RANGE_COUNT = 1024;

    /** A write frees its buffer's reservation, so it is charged without waiting. */
    private static final String WRITE_USER = "(writes)";

    private static final int MAX_WRITE_BYTES_PER_CORE = 16 << 20;

    /** A user's page fetches in flight. More would only queue in the workers' channels, ahead of other users' calls. */
    private static final int MAX_FETCHES_PER_USER = 64;

    private final KeyedSemaphore<UserIdentity> fetchPermitsByUser = new KeyedSemaphore<>(MAX_FETCHES_PER_USER);
    /** Sessions have a thread each, so one user's inserts and scans would otherwise take all cores. */
    private final KeyedSemaphore<UserIdentity> corePermitsByUser =
            new KeyedSemaphore<>(Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2));

    private final Catalog catalog;
    private final BlockClient client;
    private final ReplicaPolicy policy;
    private final MemoryBudget budget;
    private final IdleMemoryReclaimer reclaimer;
    private final BlockRegistrar registrar;
    private final SnapshotPins pins;
    private final SpareTransactions spares;
    private final SmallBlockKeys smallBlockKeys = new SmallBlockKeys();
    private final GroupCommitter groupCommitter = new GroupCommitter(this::commitRows);
    private final FairExecutor encoder =
            new FairExecutor("encode", Runtime.getRuntime().availableProcessors());
    private final int writeBudgetBytes = Math.clamp(
            Runtime.getRuntime().maxMemory() / HEAP_DIVISOR,
            1,
            Math.clamp(encoder.getThreadCount(), 3, 64) * MAX_WRITE_BYTES_PER_CORE);
    private final Semaphore writeBudget = new Semaphore(writeBudgetBytes, true);

    /** A background write. {@code admission} completes once it no longer waits for the other writes in flight. */
    record BlockWrite(Future<?> admission, Future<WrittenBlock> result) {}

    public ReplicatedTables(Catalog catalog, BlockClient client, ReplicaPolicy policy, MemoryBudget budget) {
        this.budget = budget;
        this.catalog = catalog;
        this.client = client;
        this.policy = policy;
        reclaimer = new IdleMemoryReclaimer(budget);
        registrar = new BlockRegistrar(catalog);
        pins = new SnapshotPins(catalog);
        spares = new SpareTransactions(catalog);
    }

    @Override
    public Transaction begin(UserIdentity user) {
        return new BlockTransaction(catalog, client, policy, this, user);
    }

    @Override
    public void close() {
        reclaimer.close();
        registrar.close();
        pins.close();
        spares.close();
        encoder.close();
    }

    MemoryBudget getBudget() {
        return budget;
    }

    /** Calls {@link RowBatch.Builder#appendRows} once {@code user} has a core for it. */
    void appendRows(UserIdentity user, RowBatch.Builder buffer, RowBatch rows, int offset, int count) {
        var _ = Blocking.callWithPermit(corePermitsByUser.getSemaphore(user), () -> {
            buffer.appendRows(rows, offset, count);
            return count;
        });
    }

    RowCursor openScan(UserIdentity user, TableReader reader, ScanRequest request) {
        return ProjectedScan.open(request, distinctRequest -> openDistinctScan(user, reader, distinctRequest));
    }

    private RowCursor openDistinctScan(UserIdentity user, TableReader reader, ScanRequest request) {
        var permits =
                new BlockScan.Permits(fetchPermitsByUser.getSemaphore(user), corePermitsByUser.getSemaphore(user));
        PagedScan scan =
                request.order() == ScanRequest.RowOrder.UNORDERED || request.order() == ScanRequest.RowOrder.SHUFFLED
                        ? new UnorderedScan(reader, request, permits)
                        : new OrderedScan(reader, request, permits);
        return new BudgetedScan(scan, reader, request, budget.openReservation(user, "a table scan"), reclaimer);
    }

    public IdleMemoryReclaimer getReclaimer() {
        return reclaimer;
    }

    SnapshotPins getPins() {
        return pins;
    }

    SpareTransactions getSpares() {
        return spares;
    }

    GroupCommitter getGroupCommitter() {
        return groupCommitter;
    }

    SmallBlockKeys getSmallBlockKeys() {
        return smallBlockKeys;
    }

    BlockRegistrar getRegistrar() {
        return registrar;
    }

    /** Sorts, encodes and replicates {@code rows} in the background, and then closes {@code reservation}. */
    BlockWrite startWrite(BlockId id, RowBatch rows, TableSnapshot table, MemoryBudget.Reservation reservation) {
        int byteCount = (int) Math.min(rows.getByteSize(), writeBudgetBytes);
        CompletableFuture<Boolean> admission = new CompletableFuture<>();
        FutureTask<WrittenBlock> write = new FutureTask<>(() -> {
            Blocking.acquire(writeBudget, byteCount);
            try {
                admission.complete(true);
                EncodedBlock block = encoder.call(id.transactionId(), () -> encodeBlock(id, rows, table));
                WrittenBlock written = writeBlock(block, rows, table);
                registrar.addBlock(table.name(), written);
                return written;
            } finally {
                writeBudget.release(byteCount);
            }
        });
        Thread.startVirtualThread(() -> {
            write.run();
            reservation.close();
            admission.complete(false);
        });
        return new BlockWrite(admission, write);
    }

    /** See {@link GroupCommitter.Writer}. The rows are few, so the calling thread encodes them, and they do not queue behind loads. */
    private void commitRows(UserIdentity user, TableSnapshot table, RowBatch rows, Runnable precondition) {
        CatalogTransaction transaction =
                new CatalogTransaction(catalog, () -> new ReplicaVerifier(catalog, client, policy));
        transaction.useSpares(spares);
        try {
            WrittenBlock block = writeBlock(encodeBlock(transaction.createBlockId(), rows, table), rows, table);
            List<TableStatement> statements = Lists.newArrayList(BatchAppends.createStatement(table, block, rows));
            transaction.verifyReplicas(statements);
            precondition.run();
            transaction.executeCommit(CatalogCommands.commitTransaction(transaction.getId(), user, statements));
            transaction.markClosed();
        } finally {
            transaction.abort();
        }
    }

    private EncodedBlock encodeBlock(BlockId id, RowBatch rows, TableSnapshot table) {
        try (var _ = budget.chargeBytes(WRITE_USER, "encoding a block", 2 * rows.getByteSize())) {
            return BlockEncoder.encode(id, rows, table.schema().timeColumnIndex());
        }
    }

    /** Replicates {@code block}, which holds {@code rows}. */
    private WrittenBlock writeBlock(EncodedBlock block, RowBatch rows, TableSnapshot table) {
        BlockId id = block.id();
        int keyColumnIndex = table.schema().timeColumnIndex();
        // The limit falls with each block, so that the commit of a large load stays small.
        int maxRangeCount = Math.max(MIN_COVER_RANGE_COUNT, MAX_COVER_RANGE_COUNT / (id.sequence() + 1));
        KeyRangeSet occupiedKeys = KeyRangeSet.coverKeys(
                rows.getColumn(keyColumnIndex).getLongs(), rows.getRowCount(), block.keyRange(), maxRangeCount);
        WrittenBlock written;
        try (var _ = budget.chargeBytes(WRITE_USER, "sending a block", block.bytes().length)) {
            written =
                    client.retryWhileUnavailable(() -> client.writeBlock(block, policy.chooseTarget(table.name(), id)));
        }
        WrittenBlock.Builder message = written.toBuilder()
                .addAllOccupiedRanges(Lists.transform(occupiedKeys.ranges(), BlockMessages::toMessage));
        KeyCodec codec = table.schema().getKeyCodec();
        if (codec.isPacked()) {
            BlockMessages.setBounds(
                    message,
                    KeyBounds.ofKeys(rows.getColumn(keyColumnIndex).getLongs(), rows.getRowCount(), codec),
                    codec);
        }
        return message.build();
    }
}
