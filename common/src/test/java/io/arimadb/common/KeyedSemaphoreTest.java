package io.arimadb.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class KeyedSemaphoreTest {
    private final KeyedSemaphore<String> permits = new KeyedSemaphore<>(1);

    private <T> T callWithPermit(String key, Supplier<T> action) {
        return Blocking.callWithPermit(permits.getSemaphore(key), action);
    }

    @Test
    void anExhaustedKeyDoesNotBlockAnotherKey() {
        assertThat(callWithPermit("ann", () -> callWithPermit("bob", () -> "result")))
                .isEqualTo("result");
    }

    @Test
    void anExpiringPermitIsReleasedOnceByItsTimeoutOrByClosing() {
        Semaphore semaphore = permits.getSemaphore("ann");
        KeyedSemaphore.Permit expired = permits.acquireExpiringPermit("ann", Duration.ofMillis(1));
        try (var _ = permits.acquireExpiringPermit("ann", Duration.ofHours(1))) {
            expired.close();
            assertThat(semaphore.availablePermits()).isZero();
        }
        assertThat(semaphore.availablePermits()).isOne();
    }

    @Test
    void aQueuedCallIsCanceledAndAFailedOneReleasesItsPermit() {
        var queued = new FutureTask<>(() -> callWithPermit("ann", () -> "queued"));
        Thread thread = Thread.ofPlatform().unstarted(queued);

        assertThatThrownBy(() -> callWithPermit("ann", () -> {
                    thread.start();
                    await().atMost(Duration.ofMinutes(2)).until(() -> thread.getState() == Thread.State.WAITING);
                    thread.interrupt();
                    return Blocking.await(queued);
                }))
                .hasFieldOrPropertyWithValue("code", ErrorCode.QUERY_CANCELED);

        assertThat(callWithPermit("ann", () -> "result")).isEqualTo("result");
    }
}
