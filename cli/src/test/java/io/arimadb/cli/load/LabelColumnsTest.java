package io.arimadb.cli.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.TableSchema;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LabelColumnsTest {
    private static final Column TIME = new Column("ts", ColumnType.BIGINT);
    private static final Column READING = new Column("mw", ColumnType.DOUBLE_PRECISION);
    private static final TableSchema SCHEMA =
            new TableSchema(List.of(TIME, new Column("candidate", ColumnType.DOUBLE_PRECISION), READING), 0);
    private static final int CANDIDATE_COLUMN = 1;

    private final Random random = new Random(1);

    @Test
    void onlyNumericColumnBesideTimeHoldsReadings() {
        assertThat(LabelColumns.findLabelColumns(new TableSchema(List.of(TIME, READING), 0), List.of()))
                .isEmpty();
    }

    @Test
    void everyColumnIsLabelWithoutEvidence() {
        assertThat(findLabels(0, index -> index, index -> index)).containsExactly(1, 2);
        assertThat(findLabels(1, index -> index, index -> index)).containsExactly(1, 2);
        assertThat(findLabels(100, _ -> 0, index -> index)).containsExactly(1, 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 15, 40, 500})
    void identifierIsLabelInEveryArrangement(int seriesCount) {
        int rowCount = 20 * seriesCount;
        IntToDoubleFunction rotatingIdentifier = index -> index % seriesCount + 0.5;
        assertThat(findLabels(rowCount, index -> index / seriesCount, rotatingIdentifier))
                .as("simultaneous series")
                .containsExactly(CANDIDATE_COLUMN);
        assertThat(findLabels(rowCount, index -> index, rotatingIdentifier))
                .as("alternating series")
                .containsExactly(CANDIDATE_COLUMN);
        assertThat(findLabels(rowCount, index -> index, index -> Math.floor(index / 20.0)))
                .as("consecutive series")
                .containsExactly(CANDIDATE_COLUMN);
        assertThat(findLabels(rowCount, _ -> random.nextInt(rowCount), _ -> random.nextInt(seriesCount)))
                .as("series with random times")
                .containsExactly(CANDIDATE_COLUMN);
    }

    @Test
    void identifierIsLabelIfSampleHasOneRowOfEachSeries() {
        int rowCount = LabelColumns.getSampleSize(SCHEMA);
        assertThat(findLabels(rowCount, index -> index % 2, index -> index)).contains(CANDIDATE_COLUMN);
        assertThat(findLabels(rowCount, _ -> random.nextInt(), index -> index)).contains(CANDIDATE_COLUMN);
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 20_000, 200_000})
    void roundedReadingsAreNotLabels(int rowCount) {
        assertThat(findLabels(rowCount, index -> index, _ -> random.nextInt(30)))
                .as("integers")
                .isEmpty();
        assertThat(findLabels(rowCount, index -> index, index -> index % 48 < 30 ? 0 : random.nextInt(3000)))
                .as("zero at night")
                .isEmpty();
        assertThat(findLabels(rowCount, index -> index / 4, _ -> random.nextInt(3000)))
                .as("four series")
                .isEmpty();
    }

    private List<Integer> findLabels(int rowCount, IntToLongFunction times, IntToDoubleFunction candidateValues) {
        List<CopyRow> rows = IntStream.range(0, rowCount)
                .mapToObj(index -> new CopyRow(
                        SCHEMA,
                        List.of(
                                ByteBuffer.allocate(8).putLong(0, times.applyAsLong(index)),
                                ByteBuffer.allocate(8).putDouble(0, candidateValues.applyAsDouble(index)),
                                ByteBuffer.allocate(8).putDouble(0, random.nextDouble()))))
                .sorted(Comparator.comparingLong(CopyRow::getKey).reversed())
                .limit(LabelColumns.getSampleSize(SCHEMA))
                .toList();
        return LabelColumns.findLabelColumns(SCHEMA, rows);
    }
}
