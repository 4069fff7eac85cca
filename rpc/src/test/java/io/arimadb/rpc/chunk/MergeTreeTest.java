package io.arimadb.rpc.chunk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.model.series.FixedPoint;
import io.arimadb.model.series.Reduction;
import io.arimadb.model.series.TaskResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class MergeTreeTest {
    @Property(seed = "1", tries = 300)
    void rootIsIndependentOfGroupingOrderAndDuplicates(
            @ForAll @IntRange(min = 1, max = 200) int chunkCount, @ForAll long seed) {
        var random = new Random(seed);
        var leaves = IntStream.range(0, chunkCount)
                .mapToObj(index -> createLeaf(index, random.nextGaussian()))
                .toList();
        List<MergeNode> delivered = new ArrayList<>();
        for (int end = 0; end < chunkCount; ) {
            int start = Math.max(0, end - random.nextInt(20));
            end = Math.min(chunkCount, end + random.nextInt(40));
            createTree(leaves.subList(start, end))
                    .getNodes()
                    .forEach(node -> delivered.add(MergeNode.fromMessage(node.toMessage())));
        }
        Collections.shuffle(delivered, random);

        MergeNode root = createTree(delivered).getRoot(chunkCount);

        TaskResult result = root.results().getFirst();
        assertThat(root.rowCount()).isEqualTo(10L * chunkCount);
        assertThat(result.sums())
                .isEqualTo(createTree(leaves)
                        .getRoot(chunkCount)
                        .results()
                        .getFirst()
                        .sums());
        assertThat(result.chunkOutputs().stream().map(output -> (int) output[0]))
                .isEqualTo(IntStream.range(0, chunkCount).boxed().toList());
    }

    @Property(seed = "1", tries = 300)
    void fixedPointNodesOfAnyRangeCountEachChunkOnce(
            @ForAll @IntRange(min = 1, max = 200) int chunkCount, @ForAll long seed) {
        var random = new Random(seed);
        var format = FixedPoint.forMagnitude(1e6);
        double[] values = random.ints(chunkCount, -1000, 1000).asDoubleStream().toArray();
        var leaves = IntStream.range(0, chunkCount)
                .mapToObj(index -> createLeaf(index, 0)
                        .withResults(List.of(new TaskResult(
                                format.encodeValues(new double[] {values[index]}, 1),
                                List.of(new double[0]),
                                Reduction.FIXED_POINT_SUM))))
                .toList();
        List<Integer> boundaries = List.of(64, 128, 192);
        var tree = new MergeTree(boundaries);
        for (int index = 0; index < chunkCount; index++) {
            while (!tree.containsChunks(index, 1)) {
                int start = Math.max(0, index + random.nextInt(60) - 10) % chunkCount;
                var response = new MergeTree(boundaries);
                leaves.subList(start, Math.min(chunkCount, start + 1 + random.nextInt(20)))
                        .forEach(response::addNode);
                assertThat(response.getNodes()).hasSizeLessThanOrEqualTo(2);
                response.getNodes().forEach(node -> tree.addNode(MergeNode.fromMessage(node.toMessage())));
            }
        }

        assertThat(tree.getNodes()).hasSize(Math.ceilDiv(chunkCount, 64));
        assertThat(format.decodeValues(
                        tree.getRoot(chunkCount).results().getFirst().sums()))
                .containsExactly(Arrays.stream(values).sum());
    }

    @Example
    void refusesARootWithAMissingChunk() {
        MergeTree tree = createTree(List.of(createLeaf(0, 1), createLeaf(2, 1)));
        assertThat(tree.containsChunks(1, 1)).isFalse();
        assertThatThrownBy(() -> tree.getRoot(3)).hasMessage("merged 2 chunks, expected 3");
    }

    private static MergeNode createLeaf(int index, double sum) {
        return new MergeNode(
                index, 1, index, 10, List.of(new TaskResult(new double[] {sum}, List.of(new double[] {index}))));
    }

    private static MergeTree createTree(List<MergeNode> nodes) {
        var tree = new MergeTree();
        nodes.forEach(tree::addNode);
        return tree;
    }
}
