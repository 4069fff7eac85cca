package io.arimadb.storage;

/**
 * The position of a write in its table's history.
 *
 * @param sequence orders the writes of one version: first the statements of its transaction, then the compactions
 */
public record CommitOrder(long version, long sequence) implements Comparable<CommitOrder> {
    /** Precedes every write. */
    public static final CommitOrder FIRST = new CommitOrder(0, 0);

    /** Follows every write. */
    public static final CommitOrder LAST = new CommitOrder(Long.MAX_VALUE, 0);

    public boolean isAfter(CommitOrder other) {
        return compareTo(other) > 0;
    }

    @Override
    public int compareTo(CommitOrder other) {
        return version != other.version ? Long.compare(version, other.version) : Long.compare(sequence, other.sequence);
    }
}
