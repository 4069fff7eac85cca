package io.arimadb.sql.query.plan;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.UnsafeByteOperations;
import io.arimadb.common.MemoryBudget;
import io.arimadb.expression.SqlLimits;
import io.arimadb.expression.bound.BoundExpression;
import io.arimadb.expression.bound.BoundExpression.Opaque;
import io.arimadb.expression.bound.Expressions;
import io.arimadb.expression.evaluator.Values;
import io.arimadb.expression.evaluator.VectorEvaluator;
import io.arimadb.expression.plan.JoinKind;
import io.arimadb.expression.plan.Pipeline;
import io.arimadb.expression.type.SqlType;
import io.arimadb.expression.vector.BatchCodec;
import io.arimadb.expression.vector.ValueVector;
import io.arimadb.expression.vector.VectorBatch;
import io.arimadb.expression.vector.VectorBuilder;
import io.arimadb.rpc.proto.BroadcastMessage;
import io.arimadb.sql.query.RowCursor;
import io.arimadb.sql.query.syntax.Node;
import io.arimadb.storage.ColumnType;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.LongConsumer;

/**
 * The smaller side of a join. The coordinator computes its rows and sends them to each worker.
 *
 * @param keys expressions of its columns, whose indexes start at {@code firstColumnIndex}
 */
record Broadcast(
        JoinKind kind,
        Node query,
        List<String> names,
        List<SqlType> types,
        int firstColumnIndex,
        List<BoundExpression> keys) {
    /** Every worker holds about three times this much for each running join. */
    static final long MAX_BYTES = 32 << 20;

    /** Returns the value of a broadcast's column, which workers cannot evaluate unless its {@code type} can be sent. */
    static BoundExpression readColumn(int index, SqlType type) {
        boolean isSendable = type.isDecimal() || (Values.findVectorType(type).isPresent() && !type.isArray());
        return isSendable ? WorkerRelation.readColumn(index, type) : new Opaque("NULL", type);
    }

    /** Other work holds the memory for the next rows of a broadcast. */
    private static final class ShortageException extends RuntimeException {
        private static final long serialVersionUID = 1;

        private final long requestedBytes;

        ShortageException(long requestedBytes) {
            super("the broadcasts need " + requestedBytes + " bytes");
            this.requestedBytes = requestedBytes;
        }
    }

    /**
     * Returns the messages of the {@code broadcasts} of {@code pipeline}, whose frames {@code reservation} then covers, or empty if one
     * exceeds {@link #MAX_BYTES}. After a shortage it releases all memory, waits for more, and reads the rows again.
     */
    static Optional<List<BroadcastMessage>> createMessages(
            List<Compiled> broadcasts, Pipeline pipeline, Execution execution, MemoryBudget.Reservation reservation) {
        while (true) {
            try {
                return encodeBroadcasts(broadcasts, pipeline, execution, reservation);
            } catch (ShortageException e) {
                reservation.close();
                reservation.resize(e.requestedBytes, SqlLimits.MEMORY_TIMEOUT);
            }
        }
    }

    private static Optional<List<BroadcastMessage>> encodeBroadcasts(
            List<Compiled> broadcasts, Pipeline pipeline, Execution execution, MemoryBudget.Reservation reservation) {
        List<BroadcastMessage> messages = new ArrayList<>();
        for (Compiled broadcast : broadcasts) {
            long keptBytes = countFrameBytes(messages);
            Optional<BroadcastMessage> message = broadcast.encodeRows(
                    requireNonNull(pipeline.broadcastColumns().get(messages.size())),
                    execution,
                    rowBytes -> reserveRows(reservation, keptBytes, rowBytes));
            if (message.isEmpty()) {
                reservation.close();
                return Optional.empty();
            }
            messages.add(message.get());
        }
        reservation.shrinkTo(countFrameBytes(messages));
        long totalHeapBytes =
                messages.stream().mapToLong(BroadcastMessage::getHeapBytes).sum();
        return Optional.of(messages.stream()
                .map(message ->
                        message.toBuilder().setTotalHeapBytes(totalHeapBytes).build())
                .toList());
    }

    private static long countFrameBytes(List<BroadcastMessage> messages) {
        return messages.stream().mapToLong(message -> message.getFrame().size()).sum();
    }

    /** The builders' arrays and the frame take three times {@code rowBytes}. The margins bound the number of resizes and of repeated reads. */
    private static void reserveRows(MemoryBudget.Reservation reservation, long keptBytes, long rowBytes) {
        if (keptBytes + 3 * rowBytes > reservation.getByteCount()
                && !reservation.tryResizeByEviction(keptBytes + Math.min(4 * rowBytes, 3 * MAX_BYTES))) {
            throw new ShortageException(keptBytes + Math.min(8 * rowBytes, 3 * MAX_BYTES));
        }
    }

    /** A broadcast whose query can run. */
    record Compiled(Broadcast broadcast, CompiledSelect select) {
        /** Returns empty if the columns in {@code usedColumns} and the keys exceed {@link #MAX_BYTES}. */
        private Optional<BroadcastMessage> encodeRows(
                BitSet usedColumns, Execution execution, LongConsumer sizeListener) {
            List<BoundExpression> keys =
                    broadcast.keys().stream().map(execution::bindParameters).toList();
            BitSet readColumns = (BitSet) usedColumns.clone();
            keys.forEach(key -> readColumns.or(
                    Expressions.findInputColumns(key).get(broadcast.firstColumnIndex(), Integer.MAX_VALUE)));
            return readRows(readColumns, execution, sizeListener).map(rows -> {
                VectorBatch keyed = rows.appendColumns(computeKeys(rows, keys, execution.getTimeZone()));
                byte[] frame = new BatchCodec().encodeFrame(keyed);

                return BroadcastMessage.newBuilder()
                        .setId(UUID.randomUUID().toString())
                        .setFrame(UnsafeByteOperations.unsafeWrap(frame))
                        .setKeyCount(keys.size())
                        .setHeapBytes(keyed.estimateBytes())
                        .build();
            });
        }

        private Optional<VectorBatch> readRows(BitSet columns, Execution execution, LongConsumer sizeListener) {
            int[] indexes = columns.stream().toArray();
            Map<Integer, VectorBuilder> builders = new HashMap<>();
            ColumnType[] vectorTypes = Arrays.stream(indexes)
                    .mapToObj(index ->
                            Values.findVectorType(broadcast.types().get(index)).orElse(ColumnType.TEXT))
                    .toArray(ColumnType[]::new);
            for (int position = 0; position < indexes.length; position++) {
                builders.put(indexes[position], new VectorBuilder(vectorTypes[position], 0));
            }
            int rowCount = 0;
            long byteCount = 0;
            try (RowCursor cursor = select.executor().apply(execution)) {
                for (; cursor.next(); rowCount++) {
                    for (int position = 0; position < indexes.length; position++) {
                        Object value = cursor.getValue(indexes[position]);
                        Values.appendValue(
                                requireNonNull(builders.get(indexes[position])), vectorTypes[position], value);
                        byteCount += ValueVector.estimateValueBytes(value instanceof String text ? text : null);
                    }
                    byteCount += (long) Long.BYTES * broadcast.keys().size();
                    if (byteCount > MAX_BYTES || (broadcast.kind() == JoinKind.SCALAR && rowCount > 0)) {
                        return Optional.empty();
                    }
                    sizeListener.accept(byteCount);
                }
            }
            return Optional.of(new VectorBatch(
                    broadcast.types().size(),
                    rowCount,
                    index -> columns.get(index)
                            ? requireNonNull(builders.get(index)).toVector()
                            : ValueVector.ABSENT));
        }

        private VectorBatch computeKeys(VectorBatch rows, List<BoundExpression> keys, ZoneId timeZone) {
            if (rows.getRowCount() == 0) {
                return new VectorBatch(Collections.nCopies(keys.size(), ValueVector.ABSENT), 0);
            }
            return new VectorEvaluator(timeZone)
                    .compileProjection(keys)
                    .apply(new VectorBatch(broadcast.firstColumnIndex(), rows.getRowCount(), _ -> ValueVector.ABSENT)
                            .appendColumns(rows));
        }
    }

    Compiled compile(Compiler compiler) {
        // The plan keeps no syntax tree.
        return new Compiled(
                new Broadcast(kind, Node.create(), names, types, firstColumnIndex, keys),
                compiler.compileResolved(query.copyTree()));
    }
}
