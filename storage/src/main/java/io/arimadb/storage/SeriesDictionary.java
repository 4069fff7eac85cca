package io.arimadb.storage;

import static com.google.common.base.Preconditions.checkElementIndex;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableList;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The ids of a table's series, each at its <em>ordinal</em>. Immutable and append-only: a series keeps its ordinal for the
 * life of the table, even without rows. Ordinals depend on the order of loading, so no result may depend on them.
 *
 * <p>An id is a Long or a String. It is held as the bytes of {@link #encodeId}, with 12 to 20 more for its offset and its
 * hash table slots. Successive dictionaries share their segments, which merge like the digits of a binary counter.
 */
public final class SeriesDictionary {
    public static final SeriesDictionary EMPTY = new SeriesDictionary(List.of());
    public static final int NOT_FOUND = -1;
    public static final int MAX_ID_BYTES = 255;

    /** Bounds the memory of a merge, and of anything else that copies one segment. */
    public static final long MAX_SEGMENT_BYTES = Runtime.getRuntime().maxMemory() / 32;

    /** The most that an id takes besides its bytes. */
    public static final int MAX_OVERHEAD_BYTES_PER_ID = 20;

    /** Bounds the time of a merge, which runs on the thread that applies the catalog's log. */
    private static final int MAX_MERGED_ID_COUNT = 1 << 20;

    /** Seeded for each process, so that nobody can choose colliding ids. */
    private static final HashFunction HASH = Hashing.goodFastHash(Integer.SIZE);

    private final ImmutableList<Segment> segments;

    private SeriesDictionary(List<Segment> segments) {
        this.segments = ImmutableList.copyOf(segments);
    }

    /** {@code segments} must have consecutive ordinals from 0, and distinct ids. */
    public static SeriesDictionary ofSegments(List<Segment> segments) {
        return new SeriesDictionary(segments);
    }

    /** Returns bytes whose unsigned order is that of the ids: numeric for a Long, and by code point for a String. */
    public static byte[] encodeId(Object id) {
        return id instanceof Long number ? Longs.toByteArray(number ^ Long.MIN_VALUE) : ((String) id).getBytes(UTF_8);
    }

    public int size() {
        return segments.isEmpty() ? 0 : segments.getLast().getEndOrdinal();
    }

    /** Returns the ordinal of {@code id}, a Long or a String, or {@link #NOT_FOUND}. */
    public int findOrdinal(Object id) {
        return findEncodedId(encodeId(id));
    }

    /** As {@link #findOrdinal}. Rows often come in the order of the first load, and {@code likelyOrdinal} then saves the cache misses. */
    public int findOrdinal(Object id, int likelyOrdinal) {
        byte[] encodedId = encodeId(id);
        return likelyOrdinal < size() && findSegment(likelyOrdinal).hasId(likelyOrdinal, encodedId)
                ? likelyOrdinal
                : findEncodedId(encodedId);
    }

    /** As {@link #findOrdinal}, for the result of {@link #encodeId}. */
    public int findEncodedId(byte[] id) {
        int hash = HASH.hashBytes(id).asInt();
        for (int index = 0; index < segments.size(); index++) {
            int ordinal = segments.get(index).findOrdinal(id, hash);
            if (ordinal != NOT_FOUND) {
                return ordinal;
            }
        }
        return NOT_FOUND;
    }

    /** Returns a String if {@code idType}, the type of the series column, is text, and otherwise a Long. */
    public Object getId(int ordinal, ColumnType idType) {
        byte[] id = getEncodedId(ordinal);
        return idType.isInteger() ? (Object) (Longs.fromByteArray(id) ^ Long.MIN_VALUE) : new String(id, UTF_8);
    }

    public byte[] getEncodedId(int ordinal) {
        return findSegment(ordinal).copyId(ordinal);
    }

    /**
     * Returns all ordinals in the order of their ids, which does not depend on the order of loading. It merges the sorted segments, which
     * all callers share, so a stream takes no memory for each id.
     */
    public IntStream streamOrdinalsById() {
        PriorityQueue<SortedCursor> cursors = new PriorityQueue<>(
                (first, second) -> first.segment.compareIds(first.getIndex(), second.segment, second.getIndex()));
        segments.stream()
                .filter(segment -> segment.size() > 0)
                .map(SortedCursor::new)
                .forEach(cursors::add);
        return IntStream.range(0, size()).map(_ -> {
            SortedCursor cursor = cursors.remove();
            int ordinal = cursor.segment.firstOrdinal + cursor.getIndex();
            if (++cursor.position < cursor.sortedIndexes.length) {
                cursors.add(cursor);
            }
            return ordinal;
        });
    }

    /** Returns a dictionary with {@code encodedIds}, which are distinct. Those that are new get the next ordinals. */
    public SeriesDictionary plus(List<byte[]> encodedIds) {
        List<byte[]> addedIds =
                encodedIds.stream().filter(id -> findEncodedId(id) == NOT_FOUND).toList();
        if (addedIds.isEmpty()) {
            return this;
        }
        List<Segment> merged = new ArrayList<>(segments);
        int firstOrdinal = size();
        int endOrdinal = size() + addedIds.size();
        long byteCount = addedIds.stream()
                .mapToLong(id -> id.length + MAX_OVERHEAD_BYTES_PER_ID)
                .sum();
        while (!merged.isEmpty()
                && merged.getLast().size() < 2 * (endOrdinal - firstOrdinal)
                && endOrdinal - merged.getLast().firstOrdinal <= MAX_MERGED_ID_COUNT
                && byteCount + merged.getLast().getHeapBytes() <= MAX_SEGMENT_BYTES) {
            byteCount += merged.getLast().getHeapBytes();
            firstOrdinal = merged.removeLast().firstOrdinal;
        }
        merged.add(new Segment(firstOrdinal, segments.subList(merged.size(), segments.size()), addedIds));
        return new SeriesDictionary(merged);
    }

    public List<Segment> getSegments() {
        return segments;
    }

    public long getHeapBytes() {
        return segments.stream().mapToLong(Segment::getHeapBytes).sum();
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof SeriesDictionary that
                && size() == that.size()
                && (segments.equals(that.segments)
                        || IntStream.range(0, size())
                                .allMatch(ordinal -> Arrays.equals(getEncodedId(ordinal), that.getEncodedId(ordinal))));
    }

    @Override
    public int hashCode() {
        return size();
    }

    private Segment findSegment(int ordinal) {
        checkElementIndex(ordinal, size(), "ordinal");
        int index = 0;
        while (segments.get(index).getEndOrdinal() <= ordinal) {
            index++;
        }
        return segments.get(index);
    }

    private static final class SortedCursor {
        final Segment segment;
        final int[] sortedIndexes;
        int position;

        SortedCursor(Segment segment) {
            this.segment = segment;
            sortedIndexes = segment.getSortedIndexes();
        }

        int getIndex() {
            return sortedIndexes[position];
        }
    }

    /** The ids of consecutive ordinals, with an open-addressing hash table. It equals only itself. */
    public static final class Segment {
        final int firstOrdinal;
        final byte[] bytes;
        /** The start of each id in {@code bytes}, followed by their length. */
        final int[] offsets;
        /** An index into {@code offsets} plus 1, or 0 for a free slot. At least half are free. */
        final int[] slots;

        /** Lives only while a stream of ordinals uses it. It is at most half as large as {@code slots}. */
        private WeakReference<int @Nullable []> sortedIndexes = new WeakReference<>(null);

        Segment(int firstOrdinal, List<Segment> parts, List<byte[]> addedIds) {
            this.firstOrdinal = firstOrdinal;
            offsets = new int[parts.stream().mapToInt(Segment::size).sum() + addedIds.size() + 1];
            bytes = new byte
                    [parts.stream().mapToInt(part -> part.bytes.length).sum()
                            + addedIds.stream().mapToInt(id -> id.length).sum()];
            slots = new int[2 * Integer.highestOneBit(2 * size() - 1)];
            int index = 0;
            for (Segment part : parts) {
                for (int ordinal = part.firstOrdinal; ordinal < part.getEndOrdinal(); ordinal++) {
                    putId(index++, part.copyId(ordinal));
                }
            }
            for (byte[] id : addedIds) {
                putId(index++, id);
            }
        }

        int size() {
            return offsets.length - 1;
        }

        public static Segment of(int firstOrdinal, List<byte[]> encodedIds) {
            return new Segment(firstOrdinal, List.of(), encodedIds);
        }

        public int getFirstOrdinal() {
            return firstOrdinal;
        }

        public int getEndOrdinal() {
            return firstOrdinal + size();
        }

        public long getHeapBytes() {
            return bytes.length + (long) Integer.BYTES * (offsets.length + slots.length);
        }

        byte[] copyId(int ordinal) {
            return Arrays.copyOfRange(bytes, offsets[ordinal - firstOrdinal], offsets[ordinal - firstOrdinal + 1]);
        }

        boolean hasId(int ordinal, byte[] id) {
            return Arrays.equals(
                    bytes, offsets[ordinal - firstOrdinal], offsets[ordinal - firstOrdinal + 1], id, 0, id.length);
        }

        int findOrdinal(byte[] id, int hash) {
            for (int slot = hash & (slots.length - 1); slots[slot] != 0; slot = (slot + 1) & (slots.length - 1)) {
                int ordinal = firstOrdinal + slots[slot] - 1;
                if (hasId(ordinal, id)) {
                    return ordinal;
                }
            }
            return NOT_FOUND;
        }

        /** Returns the indexes into {@code offsets} in the order of their ids. */
        synchronized int[] getSortedIndexes() {
            int[] indexes = sortedIndexes.get();
            if (indexes == null) {
                indexes = IntStream.range(0, size()).toArray();
                sortIndexes(indexes, 0, size(), new int[size() / 2]);
                sortedIndexes = new WeakReference<>(indexes);
            }
            return indexes;
        }

        int compareIds(int index, Segment other, int otherIndex) {
            return Arrays.compareUnsigned(
                    bytes,
                    offsets[index],
                    offsets[index + 1],
                    other.bytes,
                    other.offsets[otherIndex],
                    other.offsets[otherIndex + 1]);
        }

        /** A merge sort, since the JDK sorts only boxed integers with a comparator. It takes linear time for sorted ids. */
        private void sortIndexes(int[] indexes, int start, int end, int[] buffer) {
            int middle = (start + end) >>> 1;
            if (middle == start) {
                return;
            }
            sortIndexes(indexes, start, middle, buffer);
            sortIndexes(indexes, middle, end, buffer);
            if (compareIds(indexes[middle - 1], this, indexes[middle]) > 0) {
                System.arraycopy(indexes, start, buffer, 0, middle - start);
                for (int left = 0, right = middle, target = start; target < right; target++) {
                    boolean takesRight = right < end && compareIds(indexes[right], this, buffer[left]) < 0;
                    indexes[target] = takesRight ? indexes[right++] : buffer[left++];
                }
            }
        }

        private void putId(int index, byte[] id) {
            System.arraycopy(id, 0, bytes, offsets[index], id.length);
            offsets[index + 1] = offsets[index] + id.length;
            int slot = HASH.hashBytes(id).asInt() & (slots.length - 1);
            while (slots[slot] != 0) {
                slot = (slot + 1) & (slots.length - 1);
            }
            slots[slot] = index + 1;
        }
    }
}
