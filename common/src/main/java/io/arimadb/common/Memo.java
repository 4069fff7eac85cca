package io.arimadb.common;

import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A value that concurrent callers compute once. Waiting for it is interruptible. */
public final class Memo<T> {
    private static final Map<Thread, Memo<?>> MEMOS_BY_WAITER = new ConcurrentHashMap<>();

    private final Semaphore lock = new Semaphore(1);
    private volatile @Nullable T value;
    private volatile @Nullable Thread computingThread;

    /** Returns the number of threads that wait for a value that one of {@code threads} computes, directly or through other waiting threads. */
    public static int countWaiters(Collection<Thread> threads) {
        Set<Thread> blockingThreads = new HashSet<>(threads);
        int initialCount = blockingThreads.size();
        for (int count = 0; count < blockingThreads.size(); ) {
            count = blockingThreads.size();
            MEMOS_BY_WAITER.forEach((waiter, memo) -> {
                if (blockingThreads.contains(memo.computingThread)) {
                    blockingThreads.add(waiter);
                }
            });
        }
        return blockingThreads.size() - initialCount;
    }

    /** Returns the value if it has been computed. */
    public Optional<T> findValue() {
        return Optional.ofNullable(value);
    }

    /** Stores {@code result} without waiting for a running computation, whose result must be equivalent. */
    public void setValue(T result) {
        value = result;
    }

    /** If a computation fails or is canceled, the next waiting caller runs its own. */
    public T get(Supplier<? extends T> computation) {
        T result = value;
        if (result != null) {
            return result;
        }
        acquireLock();
        try {
            result = value;
            if (result == null) {
                computingThread = Thread.currentThread();
                result = computation.get();
                value = result;
            }
            return result;
        } finally {
            computingThread = null;
            lock.release();
        }
    }

    private void acquireLock() {
        // An interrupted thread must fail even if the lock is free.
        if (!Thread.currentThread().isInterrupted() && lock.tryAcquire()) {
            return;
        }
        MEMOS_BY_WAITER.put(Thread.currentThread(), this);
        try {
            Blocking.acquire(lock, 1);
        } finally {
            MEMOS_BY_WAITER.remove(Thread.currentThread());
        }
    }
}
