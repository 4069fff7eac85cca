package io.arimadb.expression.vector;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.expression.evaluator.Values;
import io.arimadb.storage.ColumnType;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GroupTableTest {
    @Test
    void numbersKeysAsALinkedMapDoes() {
        Random random = new Random(1);
        GroupTable table = new GroupTable(2, /* distinguishesBits= */ false, 0);
        Map<List<Object>, Integer> expectedGroups = new HashMap<>();
        for (int batchIndex = 0; batchIndex < 12; batchIndex++) {
            VectorBuilder numbers = new VectorBuilder(ColumnType.BIGINT, 0);
            VectorBuilder texts = new VectorBuilder(ColumnType.TEXT, 0);
            int[] expected = new int[1 + random.nextInt(9000)];
            for (int row = 0; row < expected.length; row++) {
                // The first NULL arrives when the table already has groups.
                Long number = batchIndex % 3 == 2 && random.nextInt(9) == 0
                        ? null
                        : (Long) (batchIndex % 2 == 0 ? random.nextLong(9000) : row / 40);
                String text = batchIndex > 6 && random.nextInt(9) == 0
                        ? null
                        : "x".repeat(batchIndex % 2 == 0 ? random.nextInt(4) : row / 70 % 4);
                Values.appendValue(numbers, ColumnType.BIGINT, number);
                Values.appendValue(texts, ColumnType.TEXT, text);
                expected[row] = expectedGroups.computeIfAbsent(Arrays.asList(number, text), _ -> expectedGroups.size());
            }
            VectorBatch keys = new VectorBatch(List.of(numbers.toVector(), texts.toVector()), expected.length);

            assertThat(table.addGroups(keys)).isEqualTo(expected);
            assertThat(table.findGroups(keys))
                    .isEqualTo(IntStream.range(0, expected.length)
                            .map(row -> keys.getColumn(0).isNull(row)
                                            || keys.getColumn(1).isNull(row)
                                    ? -1
                                    : expected[row])
                            .toArray());
        }
    }

    @Test
    void separatesKeysWithEqualHashes() {
        GroupTable table = new GroupTable(2, /* distinguishesBits= */ false, 0);

        assertThat(table.addGroups(createCollidingKeys(1, 2, 1, 3))).containsExactly(0, 1, 0, 2);
        assertThat(table.addGroups(createCollidingKeys(4, 2))).containsExactly(3, 1);
        assertThat(table.findGroups(createCollidingKeys(3, 5, 1))).containsExactly(2, -1, 0);
    }

    @Test
    void treatsBothZerosAsOneKeyUnlessItDistinguishesBits() {
        long[] bits = DoubleStream.of(0.0, -0.0, Double.NaN, Double.NaN)
                .mapToLong(Double::doubleToLongBits)
                .toArray();
        VectorBatch keys = new VectorBatch(
                List.of(ValueVector.ofLongs(ColumnType.DOUBLE_PRECISION, bits, ValueVector.NO_NULLS)), bits.length);

        assertThat(new GroupTable(1, /* distinguishesBits= */ false, 0).addGroups(keys))
                .containsExactly(0, 0, 1, 1);
        assertThat(new GroupTable(1, /* distinguishesBits= */ true, 0).addGroups(keys))
                .containsExactly(0, 1, 2, 2);
    }

    /** The second word cancels the hash of the first. */
    private static VectorBatch createCollidingKeys(long... firstWords) {
        long[] secondWords = LongStream.of(firstWords)
                .map(word -> -GroupTable.mixWord(0, word))
                .toArray();
        return new VectorBatch(
                Stream.of(firstWords, secondWords)
                        .map(words -> ValueVector.ofLongs(ColumnType.BIGINT, words, ValueVector.NO_NULLS))
                        .toList(),
                firstWords.length);
    }
}
