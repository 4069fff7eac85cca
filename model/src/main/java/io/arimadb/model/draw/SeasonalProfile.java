package io.arimadb.model.draw;

import java.util.Arrays;

/**
 * The mean shape of many seasons. It informs the draws of rows whose own lags reach too few of them. See journal/bugs/gaps/draws-lack-seasons.md.
 *
 * @param levels those of one season, from row 0
 */
record SeasonalProfile(double[] levels) {
    /**
     * Averages the steps at each phase, so that a trend leaves no jump where the profile repeats.
     *
     * @param values more than {@code period} consecutive rows, of which the first is {@code firstRow}
     */
    static SeasonalProfile estimate(double[] values, int firstRow, int period) {
        double[] steps = new double[period];
        for (int start = 1; start <= period; start++) {
            double sum = 0;
            for (int row = start; row < values.length; row += period) {
                sum += values[row] - values[row - 1];
            }
            steps[Math.floorMod(firstRow + start, period)] = sum / Math.ceilDiv(values.length - start, period);
        }
        double drift = WindowSums.sumRange(steps, 0, period) / period;
        Arrays.setAll(steps, phase -> steps[phase] - drift + (phase == 0 ? 0 : steps[phase - 1]));
        return new SeasonalProfile(steps);
    }

    /** Returns {@code rows} minus this profile, with new straight lines across their gaps. */
    GappedRows subtractFrom(GappedRows rows) {
        double[] remainders = new double[rows.rowCount()];
        int previousRow = -1;
        for (int row = 0; row < remainders.length; row++) {
            if (rows.isReading(row)) {
                remainders[row] = rows.getValue(row) - getLevel(row);
                double previous = remainders[previousRow < 0 ? row : previousRow];
                for (int missing = previousRow + 1; missing < row; missing++) {
                    remainders[missing] =
                            previous + (remainders[row] - previous) * (missing - previousRow) / (row - previousRow);
                }
                previousRow = row;
            }
        }
        return new GappedRows(remainders, 0, remainders.length, rows.missingRows(), rows.seeds());
    }

    double getLevel(int row) {
        return levels[row % levels.length];
    }
}
