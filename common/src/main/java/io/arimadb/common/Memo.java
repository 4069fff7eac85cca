package io.arimadb.common;

import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A value that concurrent callers compute once. Waiting for it is interruptible. */
public final class Memo<T> {
    private final Semaphore lock = new Semaphore(1);
    private volatile @Nullable T value;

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
        Blocking.acquire(lock, 1);
        try {
            result = value;
            if (result == null) {
                result = computation.get();
                value = result;
            }
            return result;
        } finally {
            lock.release();
        }
    }
}
