package io.arimadb.coordinator.fit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class ComputeSlotsTest {
    private final ComputeSlots slots = new ComputeSlots(1);

    @Test
    void aUsersFullSlotsDoNotBlockAnotherUser() {
        assertThat(slots.callWithSlot("ann", () -> slots.callWithSlot("bob", () -> "result")))
                .isEqualTo("result");
    }

    @Test
    void aQueuedCallIsCanceledAndAFailedOneReleasesItsSlot() {
        var queued = new FutureTask<>(() -> slots.callWithSlot("ann", () -> "queued"));
        Thread thread = Thread.ofPlatform().unstarted(queued);

        assertThatThrownBy(() -> slots.callWithSlot("ann", () -> {
                    thread.start();
                    await().until(() -> thread.getState() == Thread.State.WAITING);
                    thread.interrupt();
                    return Blocking.await(queued);
                }))
                .hasFieldOrPropertyWithValue("code", ErrorCode.QUERY_CANCELED);

        assertThat(slots.callWithSlot("ann", () -> "result")).isEqualTo("result");
    }
}
