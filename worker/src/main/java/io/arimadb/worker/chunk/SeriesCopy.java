package io.arimadb.worker.chunk;

import io.arimadb.model.plan.PlannedReadings;
import io.arimadb.model.readings.KeyRuns;
import io.arimadb.model.readings.Readings;
import io.arimadb.rpc.proto.RowOptionsMessage;
import io.arimadb.storage.KeyValueBuffer;
import io.arimadb.storage.KeyValueSorter;
import io.arimadb.storage.codec.ByteReader;
import io.arimadb.storage.codec.ByteWriter;
import io.arimadb.storage.codec.DoubleCodec;
import io.arimadb.storage.codec.LongCodec;
import io.arimadb.storage.codec.PageCodec;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The non-NULL readings of one series at a table version, compressed like a block.
 *
 * @param segments in the order of their partitions. Those of one partition can interleave. Copies of different versions share the segments of unchanged partitions
 * @param positions those that a description has found, which spare the builds a second inference of the grid
 */
public record SeriesCopy(long version, List<Segment> segments, AtomicReference<@Nullable Positions> positions) {
    /** Positions with more runs are not kept. */
    private static final int MIN_ROWS_PER_RUN = 64;

    private static final int BYTES_PER_RUN = Long.BYTES + Integer.BYTES;

    /** The record and the header of its array. */
    private static final long BYTES_PER_SEGMENT = 56;

    /**
     * Sorted readings of one partition: {@link LongCodec} frames of the times, then {@link DoubleCodec} frames of the values.
     *
     * @param nullCount the rows that were read with them, and left out
     */
    @SuppressWarnings("ArrayRecordComponent") // Segments are never compared.
    record Segment(long partition, int rowCount, int nullCount, byte[] bytes) {}

    /** The result of {@link PlannedReadings#listPositions} under {@code options}, which keep every reading. */
    record Positions(RowOptionsMessage options, KeyRuns runs) {}

    SeriesCopy(long version, List<Segment> segments) {
        this(version, segments, new AtomicReference<>());
    }

    /** Converts between readings and segments. It reuses its memory and is not thread-safe. */
    public static final class Codec {
        private final LongCodec timeCodec = new LongCodec();
        private final DoubleCodec valueCodec = new DoubleCodec();
        private final KeyValueBuffer pairs = new KeyValueBuffer();
        private final KeyValueSorter sorter = new KeyValueSorter();
        private final ByteWriter output = new ByteWriter();

        /** Overwrites the rows whose value is NULL. */
        Segment encodeSegment(long partition, long[] times, double[] values, int offset, int storedCount) {
            int count = KeyValueBuffer.removeNulls(times, values, offset, storedCount);
            output.clear();
            timeCodec.encode(times, offset, count, output);
            valueCodec.encode(values, offset, count, output);
            output.reserve(PageCodec.PADDING_BYTES);
            return new Segment(
                    partition,
                    count,
                    storedCount - count,
                    Arrays.copyOf(output.getBytes(), output.size() + PageCodec.PADDING_BYTES));
        }

        /** The next call overwrites the result. */
        public Readings decodeReadings(SeriesCopy copy) {
            pairs.clear();
            pairs.resize(Math.toIntExact(copy.countRows()));
            int offset = 0;
            boolean isSorted = true;
            for (Segment segment : copy.segments) {
                ByteReader input = new ByteReader(segment.bytes);
                timeCodec.decode(input, pairs.getKeys(), offset, segment.rowCount);
                valueCodec.decode(input, pairs.getValues(), offset, segment.rowCount);
                isSorted &=
                        offset == 0 || segment.rowCount == 0 || pairs.getKeys()[offset - 1] < pairs.getKeys()[offset];
                offset += segment.rowCount;
            }
            if (!isSorted) {
                sorter.sort(pairs);
            }
            return new Readings(pairs.getKeys(), pairs.getValues(), offset);
        }
    }

    /** {@code planned} is the plan of this copy's readings under {@code options}. */
    public void rememberPositions(RowOptionsMessage options, PlannedReadings planned) {
        long rowCount = countRows();
        if (planned.readings().count() == rowCount
                && planned.plan().statistics().gaps().count() <= rowCount / MIN_ROWS_PER_RUN) {
            positions.set(new Positions(options, planned.listPositions()));
        }
    }

    Optional<KeyRuns> findPositions(RowOptionsMessage options) {
        return Optional.ofNullable(positions.get())
                .filter(known -> known.options.equals(options))
                .map(Positions::runs);
    }

    public long countRows() {
        long rowCount = 0;
        for (Segment segment : segments) {
            rowCount += segment.rowCount;
        }
        return rowCount;
    }

    /** Includes the rows whose value is NULL, which a worker without the copy fetches too. */
    public long countStoredRows() {
        return countRows() + segments.stream().mapToLong(Segment::nullCount).sum();
    }

    long sumBytes() {
        long byteCount = BYTES_PER_RUN * (1 + countRows() / MIN_ROWS_PER_RUN);
        for (Segment segment : segments) {
            byteCount += BYTES_PER_SEGMENT + segment.bytes.length;
        }
        return byteCount;
    }

    SeriesCopy removeSegmentsFrom(long partition) {
        int count = segments.size();
        while (count > 0 && segments.get(count - 1).partition >= partition) {
            count--;
        }
        return new SeriesCopy(version, segments.subList(0, count));
    }
}
