package io.arimadb.coordinator.fragment;

import com.google.common.primitives.Ints;
import com.google.protobuf.UnsafeByteOperations;
import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.table.Transaction;
import io.arimadb.coordinator.table.UpsertEditor;
import io.arimadb.expression.copy.ColumnarDecoder;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.fragment.KeyBoundsMessages;
import io.arimadb.rpc.proto.BlockOutput;
import io.arimadb.rpc.proto.FragmentTaskResult;
import io.arimadb.rpc.proto.SeriesOrdinals;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.KeyBounds;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TableSchema;
import io.arimadb.storage.codec.RowBatchCodec;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The blocks that workers write for one statement into one table. Only {@link #describeOutput} and the methods of memory are thread-safe. */
final class TableAppender {
    /** A decoded id, apart from its characters, and its ordinal. */
    private static final long HEAP_BYTES_PER_ID = 80;

    private final Transaction transaction;
    private final String tableName;
    private final TableSchema schema;
    private final Function<String, MemoryBudget.Reservation> reservationFactory;
    private final @Nullable UpsertEditor upsert;
    private final BlockOutput template;
    private final Map<BlockId, KeyBounds> boundsByBlock = new HashMap<>();
    private final Set<BlockId> appendedBlocks = new HashSet<>();
    private long rowCount;

    /**
     * @param upsert receives the blocks instead of the transaction, unless it is null
     * @param reservationFactory opens a reservation of the statement's user for a purpose
     */
    TableAppender(
            Transaction transaction,
            String tableName,
            TableSchema schema,
            @Nullable UpsertEditor upsert,
            Function<String, MemoryBudget.Reservation> reservationFactory) {
        this.transaction = transaction;
        this.tableName = tableName;
        this.schema = schema;
        this.upsert = upsert;
        this.reservationFactory = reservationFactory;
        BlockOutput.Builder message = BlockOutput.newBuilder()
                .setKeyColumnIndex(schema.timeColumnIndex())
                .setChecksKeys(schema.hasPrimaryKey());
        for (int index = 0; index < schema.columns().size(); index++) {
            if (schema.columns().get(index).notNull()
                    || schema.getKeyColumnIndexes().contains(index)) {
                message.putRequiredColumns(index, schema.columns().get(index).name());
            }
        }
        template = message.build();
    }

    BlockOutput.Builder describeOutput(int targetCount) {
        return template.toBuilder().addAllTargets(transaction.reserveBlocks(tableName, targetCount));
    }

    MemoryBudget.Reservation openReservation(String purpose) {
        return reservationFactory.apply(purpose);
    }

    /** Returns a message without series, or null if the table has no series column. */
    @Nullable
    SeriesOrdinals createEmptySeries() {
        return schema.hasSeriesColumn()
                ? findOrdinals(RowBatchCodec.encode(
                        RowBatch.builder(List.of(schema.getSeriesColumn().type()))
                                .build()))
                : null;
    }

    /** Validates {@code ids}, which are encoded as in a {@link ColumnarFrame}, and adds those that are new to the table. */
    SeriesOrdinals findOrdinals(byte[] ids) {
        try (var reservation = reservationFactory.apply("the series of a block")) {
            // The caller holds other reservations, so it must not wait.
            reservation.forceResize(estimateWorkingBytes(ids));
            return findReservedOrdinals(ids);
        }
    }

    /** Returns the heap of {@code ids} as strings, as arrays and in the dictionary. */
    long estimateWorkingBytes(byte[] ids) {
        return HEAP_BYTES_PER_ID
                        * ColumnarDecoder.countIds(ids, schema.getSeriesColumn().type())
                + 3L * ids.length;
    }

    /** As {@link #findOrdinals}, for a caller that has reserved {@link #estimateWorkingBytes}. */
    SeriesOrdinals findReservedOrdinals(byte[] ids) {
        RowBatch decodedIds =
                ColumnarDecoder.decodeIds(ids, schema.getSeriesColumn().type());
        return SeriesOrdinals.newBuilder()
                .setColumnIndex(schema.getSeriesColumnIndex())
                .setKeyCodec(BlockMessages.toMessage(schema.getKeyCodec()))
                .setIds(UnsafeByteOperations.unsafeWrap(ids))
                .addAllOrdinals(
                        Ints.asList(transaction.createKeyEncoder(tableName).findOrdinals(decodedIds)))
                .build();
    }

    /** Adds the blocks of a task to the transaction, or throws the violation that the task has found. */
    void addResult(FragmentTaskResult result) {
        if (result.hasInvalidTime()) {
            transaction
                    .createKeyEncoder(tableName)
                    .checkTimes(new long[] {result.getInvalidTime()}, schema.getKeyCodec());
            throw new IllegalStateException("a worker has refused the valid time " + result.getInvalidTime());
        }
        if (result.hasDuplicateKey()) {
            throw upsert == null
                    ? transaction.createKeyEncoder(tableName).createViolation(result.getDuplicateKey())
                    : upsert.createRepeatedKeyError(result.getDuplicateKey());
        }
        for (int index = 0; index < result.getBlocksCount(); index++) {
            WrittenBlock block = result.getBlocks(index);
            if (upsert == null) {
                transaction.addBlock(tableName, block);
                if (block.getRowCount() > 0) {
                    appendedBlocks.add(BlockMessages.fromMessage(block.getId()));
                }
            } else {
                upsert.addBlock(block);
            }
            rowCount += block.getRowCount();
            if (template.getChecksKeys()) {
                boundsByBlock.put(
                        BlockMessages.fromMessage(block.getId()),
                        KeyBoundsMessages.fromMessage(result.getKeyBounds(index)));
            }
        }
    }

    /** Removes the added blocks from the transaction, and returns whether it could. */
    boolean tryDiscardBlocks() {
        return transaction.tryRemoveBlocks(tableName, appendedBlocks);
    }

    /** Checks the primary key, or lets the upsert do so. Returns the number of rows. */
    long finishStatement() {
        DuplicateKeySearch search =
                new DuplicateKeySearch(transaction.createKeyEncoder(tableName), boundsByBlock, reservationFactory);
        if (upsert == null) {
            transaction.checkKeys(tableName, template.getChecksKeys() ? search : (_, _) -> false);
        } else {
            upsert.setUniquenessTest(
                    (added, stored) -> search.proveUniqueness(added, stored, upsert::createRepeatedKeyError));
        }
        return rowCount;
    }
}
