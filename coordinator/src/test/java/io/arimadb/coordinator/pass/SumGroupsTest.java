package io.arimadb.coordinator.pass;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.common.BudgetedCache;
import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.chunk.ChunkReference;
import io.arimadb.model.series.FixedPoint;
import io.arimadb.model.summary.Differencing;
import io.arimadb.model.summary.SummaryTask;
import io.arimadb.rpc.proto.ChunkId;
import io.arimadb.rpc.proto.ChunkView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A chunk is known by its version, and takes its history from the one before. Group {@code i} has the sum {@code 10^i}. */
class SumGroupsTest {
    private static final FixedPoint FORMAT = new FixedPoint(10);

    private final BudgetedCache cache = new BudgetedCache(new MemoryBudget(1 << 24), "summaries", 1 << 20);

    @BeforeEach
    void addThreeGroups() {
        SumGroups groups = createGroups(0, 1, 2, 3, 4, 5, 6);
        groups.addGroup(List.of(0, 1), encodeSum(1));
        groups.addGroup(List.of(2, 3), encodeSum(10));
        groups.addGroup(List.of(4, 5), encodeSum(100));
    }

    @Test
    void splitChunkKeepsTheLaterGroupsAtTheirNewIndexes() {
        assertCovered(createGroups(0, 11, 12, 2, 3, 4, 5, 6), 110, 3, 4, 5, 6);
    }

    @Test
    void correctionAlsoDropsTheGroupWhoseHistoryChanged() {
        assertCovered(createGroups(0, 1, 2, 3, 14, 5, 6), 1, 0, 1);
    }

    @Test
    void anotherTaskSharesNoGroup() {
        assertCovered(createGroups(0.5, 1, 2, 3, 4, 5, 6), 0);
    }

    @Test
    void ignoresAGroupThatCountsAChunkTwice() {
        SumGroups groups = createGroups(0, 1, 2, 3, 4, 5, 6, 7);

        groups.addGroup(List.of(5, 6), encodeSum(500));
        groups.addGroup(List.of(6, 6), encodeSum(500));

        assertCovered(groups, 111, 0, 1, 2, 3, 4, 5);
    }

    @Test
    void changedInputDropsOnlyTheGroupOfItsChunk() {
        List<double[]> inputs = new ArrayList<>(Collections.nCopies(6, new double[0]));
        inputs.set(2, new double[] {7});

        assertCovered(createGroups(inputs, 0, 1, 2, 3, 4, 5, 6), 101, 0, 1, 4, 5);
    }

    private SumGroups createGroups(double center, int... versions) {
        return createGroups(List.of(), center, versions);
    }

    private SumGroups createGroups(List<double[]> inputs, double center, int... versions) {
        List<ChunkReference> references = Arrays.stream(versions)
                .mapToObj(version -> new ChunkReference(
                        null,
                        ChunkView.newBuilder()
                                .setId(ChunkId.newBuilder().setVersion(version))
                                .build()))
                .toList();
        ChunkSequence sequence = new ChunkSequence(references, Collections.nCopies(versions.length, 100));
        return new SumGroups(
                sequence, new PassTask(new SummaryTask(Differencing.NONE, 2, center, FORMAT), inputs), cache);
    }

    private static double[] encodeSum(double sum) {
        return FORMAT.encodeValues(new double[] {sum, 0}, 2);
    }

    private static void assertCovered(SumGroups groups, double expectedSum, int... expectedIndexes) {
        assertThat(groups.getCoveredIndexes().stream().toArray()).isEqualTo(expectedIndexes);
        assertThat(FORMAT.decodeValues(groups.getTotal())).containsExactly(expectedSum, 0);
    }
}
