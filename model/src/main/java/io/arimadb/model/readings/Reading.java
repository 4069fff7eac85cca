package io.arimadb.model.readings;

/** One value and its time. */
public record Reading(long key, double value) {}
