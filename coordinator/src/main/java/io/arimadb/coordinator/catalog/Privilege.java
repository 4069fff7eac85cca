package io.arimadb.coordinator.catalog;

/** What a table's owner can allow other users to do. Every user may read every table. The names are stored. */
public enum Privilege {
    INSERT,
    DELETE,
    TRUNCATE
}
