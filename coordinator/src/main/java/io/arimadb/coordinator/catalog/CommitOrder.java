package io.arimadb.coordinator.catalog;

/** The position of a write in its table's history. */
public record CommitOrder(long version, int statementIndex) implements Comparable<CommitOrder> {
    @Override
    public int compareTo(CommitOrder other) {
        return version != other.version
                ? Long.compare(version, other.version)
                : Integer.compare(statementIndex, other.statementIndex);
    }
}
