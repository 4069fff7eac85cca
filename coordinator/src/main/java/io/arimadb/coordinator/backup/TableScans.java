package io.arimadb.coordinator.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import io.arimadb.common.ArimadbException;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Queue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands out the scans of a backup's tables in order, and starts the following ones early, since a small table costs only the latency of a read. All
 * started scans together have at most {@link EncodedScan#THREAD_COUNT} parts.
 */
final class TableScans implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(TableScans.class);

    private final PeekingIterator<EncodedScan> unstarted;
    private final Queue<EncodedScan> started = new ArrayDeque<>();

    TableScans(Iterator<EncodedScan> scans) {
        unstarted = Iterators.peekingIterator(scans);
    }

    /** The caller closes the result before its next call. */
    EncodedScan takeScan() {
        while (unstarted.hasNext() && (started.isEmpty() || hasRoomFor(requireNonNull(unstarted.peek())))) {
            EncodedScan scan = requireNonNull(unstarted.next());
            started.add(scan);
            try {
                scan.startReads();
            } catch (ArimadbException e) {
                LOGGER.debug("A scan will start in its turn: {}", e.getMessage());
            }
        }
        return started.remove();
    }

    @Override
    public void close() {
        started.forEach(EncodedScan::close);
    }

    private boolean hasRoomFor(EncodedScan scan) {
        return started.size() < EncodedScan.THREAD_COUNT
                && started.stream().mapToInt(EncodedScan::getPartCount).sum() + scan.getPartCount()
                        <= EncodedScan.THREAD_COUNT;
    }
}
