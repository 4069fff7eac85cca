package io.arimadb.coordinator.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CallCoalescerTest {
    private final List<CompletableFuture<String>> calls = new ArrayList<>();
    private long nowNanos;
    private final CallCoalescer<String> coalescer = new CallCoalescer<>(this::startCall, Runnable::run, () -> nowNanos);

    @Test
    void requestsDuringOneCallShareTheNext() {
        var first = coalescer.requestCall();
        var second = coalescer.requestCall();
        var third = coalescer.requestCall();
        assertThat(calls).hasSize(1);

        calls.getFirst().completeExceptionally(new IllegalStateException());
        assertThat(first).isCompletedExceptionally();
        assertThat(second).isNotDone();
        calls.getLast().complete("next");

        assertThat(calls).hasSize(2);
        assertThat(second).isCompletedWithValue("next");
        assertThat(third).isCompletedWithValue("next");
    }

    @Test
    void slowCallIsOvertakenAndAnswersNoLaterRequest() {
        var slow = coalescer.requestCall();
        var queued = coalescer.requestCall();
        nowNanos += CallCoalescer.MAX_DELAY.toNanos();
        var overtaking = coalescer.requestCall();
        var last = coalescer.requestCall();

        calls.getFirst().complete("slow");
        assertThat(calls).hasSize(2);
        calls.get(1).complete("overtaking");
        calls.get(2).complete("last");

        assertThat(List.of(slow, queued, overtaking, last))
                .map(CompletableFuture::resultNow)
                .containsExactly("slow", "overtaking", "overtaking", "last");
    }

    private CompletableFuture<String> startCall() {
        calls.add(new CompletableFuture<>());
        return calls.getLast();
    }
}
