package io.arimadb.coordinator.simulation;

import io.arimadb.storage.KeyRange;
import java.util.Collection;

/** Stands for the rows of one write. They add {@code value} to every chunk that overlaps {@code keys}. */
record Rows(KeyRange keys, long value) {
    static double sumValues(Collection<Rows> writes, KeyRange interval) {
        long sum = 0;
        for (Rows rows : writes) {
            sum += rows.keys.overlaps(interval) ? rows.value : 0;
        }
        return (double) sum;
    }
}
