package io.arimadb.rpc.chunk;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.arimadb.model.readings.Occurrences;
import io.arimadb.model.readings.Reading;
import io.arimadb.model.readings.ReadingStatistics;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.rpc.proto.ChunkDescription;
import io.arimadb.rpc.proto.KeyGrid;
import io.arimadb.rpc.proto.OccurrencesMessage;
import io.arimadb.rpc.proto.ReadingMessage;
import io.arimadb.rpc.proto.RowsMessage;
import io.arimadb.storage.KeyRange;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Converts between the messages of {@code chunks.proto} and the types that they carry. */
public final class ChunkMessages {
    private static final double[] NO_DOUBLES = {};

    private ChunkMessages() {}

    public static ByteString encodeDoubles(double[] values) {
        if (values.length == 0) {
            return ByteString.EMPTY;
        }
        ByteBuffer buffer = ByteBuffer.allocate(values.length * Double.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        buffer.asDoubleBuffer().put(values);
        return UnsafeByteOperations.unsafeWrap(buffer.array());
    }

    public static double[] decodeDoubles(ByteString bytes) {
        if (bytes.isEmpty()) {
            return NO_DOUBLES;
        }
        double[] values = new double[bytes.size() / Double.BYTES];
        bytes.asReadOnlyByteBuffer()
                .order(ByteOrder.LITTLE_ENDIAN)
                .asDoubleBuffer()
                .get(values);
        return values;
    }

    public static RowsMessage toMessage(SeriesRows rows) {
        return RowsMessage.newBuilder()
                .addAllColumns(Lists.transform(rows.columns(), ChunkMessages::encodeDoubles))
                .setMask(UnsafeByteOperations.unsafeWrap(rows.mask()))
                .build();
    }

    /** Joins consecutive {@code parts}. */
    public static SeriesRows toRows(List<RowsMessage> parts) {
        return SeriesRows.concat(parts.stream()
                .map(part -> new SeriesRows(
                        part.getColumnsList().stream()
                                .map(ChunkMessages::decodeDoubles)
                                .toList(),
                        part.getMask().toByteArray()))
                .toList());
    }

    /** Returns the last {@code maxCount} rows of consecutive {@code parts}, without copying them. */
    public static List<RowsMessage> sliceTail(List<RowsMessage> parts, int maxCount) {
        List<RowsMessage> tail = new ArrayList<>();
        for (int index = parts.size() - 1, remainingCount = maxCount; index >= 0 && remainingCount > 0; index--) {
            RowsMessage part = parts.get(index);
            int rowCount = part.getColumns(0).size() / Double.BYTES;
            int firstRow = Math.max(0, rowCount - remainingCount);
            tail.add(RowsMessage.newBuilder()
                    .addAllColumns(
                            Lists.transform(part.getColumnsList(), column -> column.substring(firstRow * Double.BYTES)))
                    .setMask(
                            part.getMask().isEmpty()
                                    ? part.getMask()
                                    : part.getMask().substring(firstRow))
                    .build());
            remainingCount -= rowCount;
        }
        return tail.reversed();
    }

    /** Encodes each array, or returns an empty list if all are empty. */
    public static List<ByteString> encodeArrays(List<double[]> arrays) {
        List<ByteString> encoded = new ArrayList<>(arrays.size());
        boolean hasValues = false;
        for (double[] array : arrays) {
            encoded.add(encodeDoubles(array));
            hasValues |= array.length > 0;
        }
        return hasValues ? encoded : List.of();
    }

    public static List<double[]> decodeArrays(List<ByteString> encoded, int arrayCount) {
        return encoded.isEmpty()
                ? Collections.nCopies(arrayCount, NO_DOUBLES)
                : encoded.stream().map(ChunkMessages::decodeDoubles).toList();
    }

    /** Returns the intervals of all grids, in order. */
    public static List<KeyRange> listIntervals(List<KeyGrid> grids) {
        List<KeyRange> intervals = new ArrayList<>();
        for (KeyGrid grid : grids) {
            long width = 1L << grid.getWidthLog2();
            for (int i = 0; i < grid.getIntervalCount(); i++) {
                long firstKey = grid.getFirstKey() + i * width;
                intervals.add(new KeyRange(firstKey, firstKey + width - 1));
            }
        }
        return intervals;
    }

    public static ReadingMessage toMessage(Reading reading) {
        return ReadingMessage.newBuilder()
                .setKey(reading.key())
                .setValue(reading.value())
                .build();
    }

    public static ChunkDescription toMessage(ReadingStatistics statistics) {
        return ChunkDescription.newBuilder()
                .setKeyCount(statistics.keyCount())
                .setFirstKey(statistics.firstKey())
                .setLast(toMessage(statistics.last()))
                .setMinimumStep(statistics.minimumStep())
                .setMaximumStep(statistics.maximumStep())
                .setDuplicates(toMessage(statistics.duplicates()))
                .setNonFiniteValues(toMessage(statistics.nonFiniteValues()))
                .build();
    }

    static OccurrencesMessage toMessage(Occurrences occurrences) {
        return OccurrencesMessage.newBuilder()
                .setCount(occurrences.count())
                .setFirstKey(occurrences.firstKey())
                .build();
    }

    public static Reading toReading(ReadingMessage message) {
        return new Reading(message.getKey(), message.getValue());
    }

    public static ReadingStatistics toStatistics(ChunkDescription message) {
        return new ReadingStatistics(
                message.getKeyCount(),
                message.getFirstKey(),
                toReading(message.getLast()),
                message.getMinimumStep(),
                message.getMaximumStep(),
                toOccurrences(message.getDuplicates()),
                toOccurrences(message.getNonFiniteValues()));
    }

    static Occurrences toOccurrences(OccurrencesMessage message) {
        return new Occurrences(message.getCount(), message.getFirstKey());
    }
}
