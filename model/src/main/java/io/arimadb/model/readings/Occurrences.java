package io.arimadb.model.readings;

/** How often a defect occurs, and the least key at which it does. */
public record Occurrences(long count, long firstKey) {
    public static final Occurrences NONE = new Occurrences(0, 0);

    public Occurrences add(long key) {
        return append(new Occurrences(1, key));
    }

    public Occurrences append(Occurrences next) {
        return new Occurrences(count + next.count, count > 0 ? firstKey : next.firstKey);
    }
}
