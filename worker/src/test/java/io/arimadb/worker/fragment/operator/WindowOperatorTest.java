package io.arimadb.worker.fragment.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.common.ErrorCode;
import io.arimadb.common.MemoryBudget;
import io.arimadb.expression.plan.AggregateCall;
import io.arimadb.expression.plan.Operator.Window;
import io.arimadb.expression.plan.WindowCall;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import io.arimadb.expression.vector.ValueVector;
import io.arimadb.expression.vector.VectorBatch;
import io.arimadb.expression.vector.VectorBuilder;
import io.arimadb.storage.ColumnType;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WindowOperatorTest {
    private static final int ROW_COUNT = VectorBatch.TARGET_ROW_COUNT;

    /** Holds the input rows, but not a text for each. */
    private static final long SMALL_BUDGET_BYTES = 64L * ROW_COUNT;

    /** Frames end by this estimate, so a recomputed output would otherwise have other bytes. */
    @Test
    void keepsTheEstimatedSizeOfThePreviousReleaseUnlessTextsAreStreamed() {
        VectorBuilder prefixSums = new VectorBuilder(ColumnType.TEXT, ROW_COUNT);
        IntStream.rangeClosed(1, ROW_COUNT).mapToObj(Integer::toString).forEach(prefixSums::appendText);
        int[] lastRows = new int[ROW_COUNT];
        Arrays.fill(lastRows, ROW_COUNT - 1);
        ValueVector expected = prefixSums.toVector().selectRows(lastRows, ROW_COUNT);

        ValueVector sums = sumPartition(/* streamsTexts= */ false, 100 * SMALL_BUDGET_BYTES);

        assertThat(IntStream.range(0, ROW_COUNT).mapToObj(sums::getText)).containsOnly(Integer.toString(ROW_COUNT));
        assertThat(sums.estimateBytes(ROW_COUNT)).isEqualTo(expected.estimateBytes(ROW_COUNT));
    }

    @Test
    void reservesMemoryForEachRowUnlessTextsAreStreamed() {
        assertThat(sumPartition(/* streamsTexts= */ true, SMALL_BUDGET_BYTES).getText(0))
                .isEqualTo(Integer.toString(ROW_COUNT));
        assertThatThrownBy(() -> sumPartition(/* streamsTexts= */ false, SMALL_BUDGET_BYTES))
                .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED);
    }

    /** Computes {@code sum(value) OVER (PARTITION BY value)} for {@link #ROW_COUNT} bigints that are 1. */
    private static ValueVector sumPartition(boolean streamsTexts, long budgetBytes) {
        long[] values = new long[ROW_COUNT];
        Arrays.fill(values, 1);
        VectorBatch batch = new VectorBatch(
                List.of(ValueVector.ofLongs(ColumnType.BIGINT, values, ValueVector.NO_NULLS)), ROW_COUNT);
        WindowCall sum = new WindowCall(
                WindowCall.Kind.AGGREGATE,
                new AggregateCall(AggregateCall.Kind.SUM, 0, SqlType.of(PgType.INT8)),
                -WindowCall.UNBOUNDED,
                WindowCall.UNBOUNDED,
                /* endsAtLastPeer= */ false);
        try (TaskMemory memory = new TaskMemory(new MemoryBudget(budgetBytes), "(fragments)")) {
            WindowOperator operator = new WindowOperator(
                    () -> null, new Window(List.of(0), List.of(), List.of(sum)), 0, streamsTexts, memory);
            assertThat(operator.acceptBatch(batch)).isExhausted();
            return operator.finishInput().next().getColumn(1);
        }
    }
}
