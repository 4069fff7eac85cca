package io.arimadb.coordinator.pass;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.HashCode;
import com.google.protobuf.ByteString;
import io.arimadb.common.BudgetedCache;
import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.pass.PartialSumJob.PartialSum;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PartialSumLocationsTest {
    private final BudgetedCache cache = new BudgetedCache(new MemoryBudget(1 << 24), "summaries", 1 << 20);

    @BeforeEach
    void addThreeSums() {
        PartialSumLocations locations = createLocations(0, 1, 2, 3, 4, 5);
        locations.addSum(createSum(7, 0, 1));
        locations.addSum(createSum(8, 2, 3));
        locations.addSum(createSum(9, 4, 5));
    }

    @Test
    void splitChunkKeepsTheOtherSumsAtTheirNewIndexes() {
        assertThat(createLocations(0, 1, 2, 13, 14, 4, 5).findSums(new BitSet(), _ -> true))
                .containsExactly(createSum(7, 0, 1), createSum(9, 5, 6));
    }

    @Test
    void omitsSumsOfCoveredChunksAndOfUnusableWorkers() {
        BitSet coveredIndexes = new BitSet();
        coveredIndexes.set(1);

        assertThat(createLocations(0, 1, 2, 3, 4, 5).findSums(coveredIndexes, workerId -> workerId != 9))
                .containsExactly(createSum(8, 2, 3));
    }

    @Test
    void omitsASumThatOverlapsAnEarlierOne() {
        PartialSumLocations locations = createLocations(0, 1, 2, 3, 4, 5);
        locations.addSum(createSum(6, 1, 2));

        assertThat(locations.findSums(new BitSet(), _ -> true))
                .containsExactly(createSum(7, 0, 1), createSum(8, 2, 3), createSum(9, 4, 5));
    }

    private PartialSumLocations createLocations(int... chunkKeys) {
        return new PartialSumLocations(
                cache, Arrays.stream(chunkKeys).mapToObj(HashCode::fromInt).toList());
    }

    private static PartialSum createSum(int workerId, Integer... indexes) {
        return new PartialSum(ByteString.copyFromUtf8("sum of worker " + workerId), workerId, List.of(indexes));
    }
}
