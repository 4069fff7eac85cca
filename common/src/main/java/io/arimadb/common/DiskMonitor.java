package io.arimadb.common;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/**
 * Detects a disk whose writes neither complete nor fail. It syncs a small file every second. Delays are counted in timer
 * ticks, so that a paused process does not take its pause for a stall. Thread-safe.
 */
public final class DiskMonitor implements AutoCloseable {
    public static final Duration STALL_TIMEOUT = Duration.ofSeconds(5);

    /** Well below {@link #STALL_TIMEOUT}, so that coordinators on one stalled disk do not count each other as healthy. */
    public static final Duration MAX_HEALTHY_DELAY = Duration.ofSeconds(2);

    private static final Duration TICK_INTERVAL = Duration.ofMillis(250);
    private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);

    private final Path directory;
    private final List<AtomicInteger> ticksSinceProgress = new CopyOnWriteArrayList<>();
    private final List<BackgroundLoop> loops = new CopyOnWriteArrayList<>();
    private boolean isStalled;
    private volatile Optional<IOException> probeFailure = Optional.empty();

    public DiskMonitor(Path directory) {
        this.directory = directory;
        loops.add(BackgroundLoop.start("disk-timer", TICK_INTERVAL, this::recordTick));
        startCheck("disk-probe", PROBE_INTERVAL, this::writeProbe);
    }

    /** Also counts as a stall that {@code hasProgressed} blocks or keeps returning false. */
    public void addProgressCheck(String name, BooleanSupplier hasProgressed) {
        startCheck(name, TICK_INTERVAL, hasProgressed);
    }

    /** Returns the longest time since a check last saw progress. It reaches a second on a healthy disk. */
    public Duration getDelay() {
        return TICK_INTERVAL.multipliedBy(
                ticksSinceProgress.stream().mapToInt(AtomicInteger::get).max().orElse(0));
    }

    /** Returns a description of the current stall, which lasts until every check has seen progress within {@link #MAX_HEALTHY_DELAY}. */
    public synchronized Optional<String> findStall() {
        Duration delay = getDelay();
        updateStall(delay);
        return isStalled
                ? Optional.of("disk stalled: a write in %s has not completed for %d s"
                        .formatted(directory, delay.toSeconds()))
                : Optional.empty();
    }

    /** Returns why the latest write of the small file has failed. */
    public Optional<IOException> findProbeFailure() {
        return probeFailure;
    }

    /** Waits for a running probe, so that the directory can be removed afterwards. */
    @Override
    public void close() {
        loops.forEach(BackgroundLoop::close);
    }

    private synchronized void recordTick() {
        updateStall(getDelay());
        ticksSinceProgress.forEach(AtomicInteger::incrementAndGet);
    }

    private void updateStall(Duration delay) {
        isStalled = delay.compareTo(isStalled ? MAX_HEALTHY_DELAY : STALL_TIMEOUT) >= 0;
    }

    private void startCheck(String name, Duration interval, BooleanSupplier hasProgressed) {
        AtomicInteger tickCount = new AtomicInteger();
        ticksSinceProgress.add(tickCount);
        loops.add(BackgroundLoop.start(name, interval, () -> {
            if (hasProgressed.getAsBoolean()) {
                tickCount.set(0);
            }
        }));
    }

    private boolean writeProbe() {
        try (FileChannel channel = FileChannel.open(
                directory.resolve("disk-probe"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            channel.write(ByteBuffer.allocate(1));
            channel.force(false);
            probeFailure = Optional.empty();
        } catch (IOException e) {
            // A write that fails has not stalled.
            probeFailure = Optional.of(e);
        }
        return true;
    }
}
