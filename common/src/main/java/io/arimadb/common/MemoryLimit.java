package io.arimadb.common;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Grants memory in whole MiB, in order of arrival. A request that fits may overtake a queued one in two cases, neither of which can
 * starve that one. Thread-safe.
 *
 * <ul>
 *   <li>All later leases together leave room for the queued one, which therefore waits only for earlier leases.
 *   <li>The request is short, and the queued one has to wait for long leases anyway.
 * </ul>
 */
final class MemoryLimit {
    private static final int MIB_SHIFT = 20;

    private final int capacityMib;

    /** The leases that hold memory or queue for it, in order of arrival. */
    private final SequencedSet<Lease> leases = new LinkedHashSet<>();

    MemoryLimit(long capacityBytes) {
        capacityMib = Math.toIntExact(capacityBytes >> MIB_SHIFT);
    }

    /** {@code isLong} says whether the lease can hold its memory for many seconds. */
    Lease createLease(boolean isLong) {
        return new Lease(isLong);
    }

    private int toMib(long byteCount) {
        return Math.clamp(byteCount >> MIB_SHIFT, 0, capacityMib);
    }

    /** The memory of one thread, which must call {@link #releaseBytes} even after a failure to acquire it. */
    final class Lease {
        private final boolean isLong;
        private int heldMib;
        private int queuedMib;

        private Lease(boolean isLong) {
            this.isLong = isLong;
        }

        /** Waits for {@code byteCount}. The lease must hold nothing. */
        void acquireBytes(long byteCount) {
            if (toMib(byteCount) == 0) {
                return;
            }
            Blocking.checkInterrupted();
            synchronized (MemoryLimit.this) {
                queuedMib = toMib(byteCount);
                leases.add(this);
                try {
                    while (!tryGrowToBytes(byteCount)) {
                        MemoryLimit.this.wait();
                    }
                } catch (InterruptedException e) {
                    throw Blocking.toCanceled(e);
                }
            }
        }

        /** Returns whether the lease now holds at least {@code byteCount}. It never waits. */
        boolean tryGrowToBytes(long byteCount) {
            int missingMib = toMib(byteCount) - heldMib;
            if (missingMib <= 0) {
                return true;
            }
            synchronized (MemoryLimit.this) {
                if (!canGrow(missingMib)) {
                    return false;
                }
                leases.add(this);
                heldMib += missingMib;
                queuedMib = 0;
                MemoryLimit.this.notifyAll();
                return true;
            }
        }

        void releaseBytes() {
            if (heldMib > 0 || queuedMib > 0) {
                synchronized (MemoryLimit.this) {
                    leases.remove(this);
                    heldMib = 0;
                    queuedMib = 0;
                    MemoryLimit.this.notifyAll();
                }
            }
        }

        private boolean canGrow(int addedMib) {
            int totalMib = addedMib;
            int longMib = 0;
            for (Lease lease : leases) {
                totalMib += lease.heldMib;
                longMib += lease.isLong ? lease.heldMib : 0;
            }
            int laterMib = totalMib;
            for (Lease earlier : leases) {
                if (earlier.equals(this)) {
                    break;
                }
                laterMib -= earlier.heldMib;
                int spareMib = capacityMib - earlier.queuedMib;
                if (laterMib > spareMib && (isLong || longMib <= spareMib)) {
                    return false;
                }
            }
            return totalMib <= capacityMib;
        }
    }
}
