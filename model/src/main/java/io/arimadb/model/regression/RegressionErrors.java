package io.arimadb.model.regression;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Doubles;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.GapRule;
import io.arimadb.model.series.SeriesRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Converts the rows of a regression series to its errors: the transformed values, less the regressors times {@code coefficients}.
 *
 * @param gapRule fills the rows without a reading, as it does for any series; null if there are none
 */
public record RegressionErrors(
        Design design, double[] coefficients, @Nullable GapRule gapRule) {
    /** Combines the columns of the design's table, since each pass sends it to the workers. */
    static RegressionErrors create(Design design, double[] coefficients, @Nullable GapRule gapRule) {
        RegressorTable table = design.table();
        return table == null
                ? new RegressionErrors(design, coefficients, gapRule)
                : new RegressionErrors(
                        design.withTable(table.combineColumns(coefficients)),
                        Doubles.concat(
                                new double[] {1},
                                Arrays.copyOfRange(coefficients, table.columnCount(), coefficients.length)),
                        gapRule);
    }

    /** Returns these errors for a task whose chunks get their own rows of the table. */
    RegressionErrors withoutTableCells() {
        return new RegressionErrors(design.withTableCells(new double[0]), coefficients, gapRule);
    }

    /** Returns how many rows before or after a filled row its value can depend on. */
    int getContextLength() {
        return gapRule == null ? 0 : 2 * (gapRule.getMaxRowCount() + 1) + gapRule.period();
    }

    /** Returns the errors of {@code history} and of {@code chunk}, with 0 in the rows without a reading. */
    SeriesRows computeErrors(SeriesRows history, ChunkValues chunk) {
        ErrorReader reader = createReader();
        List<SeriesRows> parts = new ArrayList<>(List.of(computeErrors(reader, history)));
        for (int start = 0; start < chunk.getRowCount(); start += DesignReader.TILE_ROW_COUNT) {
            parts.add(computeErrors(
                    reader, chunk.readRows(start, Math.min(DesignReader.TILE_ROW_COUNT, chunk.getRowCount() - start))));
        }
        return SeriesRows.concat(parts);
    }

    ErrorReader createReader() {
        return new ErrorReader(design, coefficients);
    }

    /** Returns the errors of {@code rows}, with 0 in those without a reading. */
    static SeriesRows computeErrors(ErrorReader reader, SeriesRows rows) {
        double[] errors = reader.computeErrors(rows);
        for (int row = 0; row < rows.mask().length; row++) {
            if (!rows.isReading(row)) {
                errors[row] = 0;
            }
        }
        return SeriesRows.of(errors, rows.mask());
    }

    /** Fills the gaps of {@code errors} in place. The results hold from {@link #getContextLength} rows inside either end. */
    void fillGaps(SeriesRows errors) {
        if (gapRule == null || errors.mask().length == 0) {
            return;
        }
        double[] values = errors.values();
        int lastReading = drawLines(errors, values);
        gapRule.addSeasonalShape(values, Arrays.copyOf(errors.mask(), lastReading + 1), new double[0]);
    }

    /** Writes a straight line to {@code values} across each gap between two readings of {@code rows}, and returns the last reading's index. */
    static int drawLines(SeriesRows rows, double[] values) {
        int previousReading = -1;
        for (int row = 0; row < values.length; row++) {
            if (rows.isReading(row)) {
                if (previousReading >= 0) {
                    GapRule.drawLine(
                            values,
                            previousReading + 1,
                            row - previousReading - 1,
                            values[previousReading],
                            values[row]);
                }
                previousReading = row;
            }
        }
        return previousReading;
    }

    /** Returns a hash that is equal only for equal errors of one series. */
    HashCode computeDigest() {
        Hasher hasher = Hashing.sha256()
                .newHasher()
                .putUnencodedChars(Arrays.asList(
                                design.transform(),
                                design.fourier(),
                                design.grid(),
                                design.zone(),
                                design.level(),
                                design.hasThirdVersion(),
                                gapRule)
                        .toString());
        Arrays.stream(coefficients).forEach(hasher::putDouble);
        Optional.ofNullable(design.table())
                .ifPresent(table -> hasher.putBytes(table.computeDigest().asBytes()));
        return hasher.hash();
    }
}
