package io.arimadb.coordinator.chunk;

import io.arimadb.storage.KeyRange;

/** An aligned power-of-two key interval and the number of a snapshot's rows in it. */
public record CountedInterval(KeyRange range, long rowCount) {}
