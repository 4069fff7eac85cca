package io.arimadb.coordinator.catalog;

/** What is fixed when the cluster is created. {@code clusterId} is empty before that. */
record ClusterSettings(String clusterId, int replicationFactor) {}
