package io.arimadb.testing.history;

import io.arimadb.common.Blocking;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** A parallel loop with its own threads, for actions that block. */
public final class Concurrently {
    private Concurrently() {}

    public static <T> void applyToEach(List<T> items, int threadCount, Consumer<T> action) {
        try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            items.stream()
                    .map(item -> executor.submit(() -> action.accept(item)))
                    .toList()
                    .forEach(Blocking::await);
        }
    }
}
