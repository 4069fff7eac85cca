package io.arimadb.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FairExecutorTest {
    @Test
    void aNewKeyOvertakesABacklogAndCanceledTasksDoNotRun() {
        List<String> executed = new ArrayList<>();
        var started = new CompletableFuture<Boolean>();
        var release = new CompletableFuture<Boolean>();
        try (var executor = new FairExecutor("test", 1)) {
            var first = executor.submit("long", () -> started.complete(true) && release.join());
            started.join();
            executor.submit("long", () -> executed.add("canceled")).cancel(false);
            var second = executor.submit("long", () -> executed.add("long"));
            var third = executor.submit("short", () -> executed.add("short"));
            third.join();
            release.complete(true);
            CompletableFuture.allOf(first, second, third).join();
        }
        assertThat(executed).containsExactly("short", "long");
    }
}
