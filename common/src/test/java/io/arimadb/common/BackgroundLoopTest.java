package io.arimadb.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class BackgroundLoopTest {
    @Test
    void loopSurvivesEveryKindOfFailureAndEndsOnClose() throws InterruptedException {
        AtomicInteger runCount = new AtomicInteger();
        CountDownLatch recovered = new CountDownLatch(1);
        try (var _ = BackgroundLoop.start("test", Duration.ZERO, () -> {
            switch (runCount.incrementAndGet()) {
                case 1 -> throw new IllegalStateException("unchecked");
                case 2 -> throw new InternalError("a fault occurred in an unsafe memory access operation");
                case 3 -> throw new IOException("checked");
                case 4 -> throw new InterruptedException();
                default -> {
                    recovered.countDown();
                    Thread.sleep(Duration.ofDays(1));
                }
            }
        })) {
            assertThat(recovered.await(1, TimeUnit.MINUTES)).isTrue();
        }
        assertThat(runCount).hasValue(5);
    }
}
