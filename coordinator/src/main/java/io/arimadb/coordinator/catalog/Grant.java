package io.arimadb.coordinator.catalog;

import java.util.Comparator;

/** One privilege on a table, held by the user {@code grantee} or by {@link #PUBLIC}. */
public record Grant(String grantee, Privilege privilege) implements Comparable<Grant> {
    /** The grantee that stands for all present and future users. No user has an empty name. */
    public static final String PUBLIC = "";

    private static final Comparator<Grant> ORDER =
            Comparator.comparing(Grant::grantee).thenComparing(Grant::privilege);

    @Override
    public int compareTo(Grant other) {
        return ORDER.compare(this, other);
    }
}
