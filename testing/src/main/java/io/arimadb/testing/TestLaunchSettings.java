package io.arimadb.testing;

import io.arimadb.cli.cluster.LaunchSettings;

/** Limits a cluster's memory and cores, so that several run side by side. Override methods to inject faults. */
public class TestLaunchSettings implements LaunchSettings {
    @Override
    public long getMemoryBytes() {
        return 12L << 30;
    }

    @Override
    public int getCoreCount() {
        return Math.min(4, Runtime.getRuntime().availableProcessors());
    }

    @Override
    public boolean authenticatesNodes() {
        return false;
    }
}
