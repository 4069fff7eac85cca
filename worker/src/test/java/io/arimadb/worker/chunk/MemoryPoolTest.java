package io.arimadb.worker.chunk;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.ValueLayout;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class MemoryPoolTest {
    @Example
    void reserveOfALargeBudgetEndsAtEightSlabs() {
        try (var pool = new MemoryPool(100L << 30)) {
            assertThat(Stream.generate(pool::growReserve).limit(9))
                    .containsExactly(true, true, true, true, true, true, true, true, false);
        }
    }

    @Property(seed = "1", tries = 20)
    void allocationsAreAlignedAndDisjoint(@ForAll long seed) {
        var random = new Random(seed);
        Map<Byte, MemoryPool.Allocation> allocationsByMarker = new HashMap<>();
        try (var pool = new MemoryPool(2000)) {
            for (int step = 0; step < 300; step++) {
                byte marker = (byte) random.nextInt(1, 20);
                var previous = allocationsByMarker.remove(marker);
                if (previous != null) {
                    assertThat(previous.memory().toArray(ValueLayout.JAVA_BYTE)).containsOnly(marker);
                    previous.release().run();
                    continue;
                }
                var allocation = pool.allocate(random.nextInt(1, 2500));
                assertThat(allocation.memory().address() % 64).isZero();

                allocation.memory().fill(marker);
                allocationsByMarker.put(marker, allocation);
            }
        }
    }
}
