package io.arimadb.worker.block;

import io.arimadb.common.BackgroundLoop;
import io.arimadb.common.DiskMonitor;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;

/** Detects that a worker cannot store blocks although it has the space, and that it can again. Thread-safe. */
public final class DiskFaultMonitor implements AutoCloseable {
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

    private final Path dataDirectory;
    private final BlockStore blocks;
    private final DiskMonitor disk;
    private final BackgroundLoop retries;

    public DiskFaultMonitor(Path dataDirectory, BlockStore blocks) {
        this.dataDirectory = dataDirectory;
        this.blocks = blocks;
        disk = new DiskMonitor(dataDirectory);
        disk.addProgressCheck("block-write-check", blocks.createProgressCheck());
        retries = BackgroundLoop.start("block-write-retry", RETRY_INTERVAL, blocks::retryFailedWrites);
    }

    /** Describes a stalled or failing disk. It does not block. */
    public Optional<String> findFault() {
        return disk.findStall()
                .or(() -> blocks.findWriteFailure()
                        .or(disk::findProbeFailure)
                        .map(failure -> "disk failed: cannot write in %s: %s".formatted(dataDirectory, failure)));
    }

    @Override
    public void close() {
        retries.close();
        disk.close();
    }
}
