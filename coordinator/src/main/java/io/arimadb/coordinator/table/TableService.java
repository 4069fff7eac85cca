package io.arimadb.coordinator.table;

import io.arimadb.coordinator.catalog.UserIdentity;

/** The entry point for reading and writing tables. Thread-safe. */
public interface TableService {
    /** Starts a transaction of {@code user}. It uses no cluster resources until its first write. */
    Transaction begin(UserIdentity user);
}
