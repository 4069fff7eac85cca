package io.arimadb.model.regression;

import io.arimadb.model.series.SeriesRows;
import java.util.Arrays;

/** Computes the response less the regressors times one coefficient vector, fastest for ascending times. Not thread-safe. */
final class ErrorReader {

    private final Design design;
    private final double[] coefficients;
    private final DesignReader reader;
    /** The combined Fourier terms at each phase of their cycle, or NaN before its first use. Empty if they are combined for each row. */
    private final double[] effectsByPhase;

    ErrorReader(Design design, double[] coefficients) {
        this.design = design;
        this.coefficients = coefficients;
        reader = new DesignReader(design);
        // Without other regressors, both summation orders give the same bits.
        boolean usesCycle = design.usesPeriodicity() || design.getColumnCount() == 0;
        effectsByPhase = new double[usesCycle ? reader.getCycleLength() : 0];
        Arrays.fill(effectsByPhase, Double.NaN);
    }

    /** Returns an error for each of {@code rows}, including those without a reading. */
    double[] computeErrors(SeriesRows rows) {
        double[] errors = new double[rows.getRowCount()];
        if (errors.length == 0) {
            return errors;
        }
        if (effectsByPhase.length == 0 && design.hasFourierTerms()) {
            for (int row = 0; row < errors.length; row++) {
                reader.readRegressors(rows, row);
                errors[row] = reader.combineRegressors(coefficients, 0, coefficients.length);
            }
        } else {
            writeColumnEffects(rows, errors);
            if (effectsByPhase.length > 0) {
                addFourierEffects(reader.computePhases(rows), errors);
            }
        }
        double[] values = rows.values();
        for (int row = 0; row < errors.length; row++) {
            errors[row] = design.computeResponse(values[row]) - errors[row];
        }
        return errors;
    }

    private void writeColumnEffects(SeriesRows rows, double[] effects) {
        int columnCount = Math.min(design.getColumnCount(), coefficients.length);
        for (int row = 0; row < effects.length && columnCount > 0; row++) {
            effects[row] = reader.updateColumns(rows, row) || row == 0
                    ? reader.combineRegressors(coefficients, 0, columnCount)
                    : effects[row - 1];
        }
    }

    private void addFourierEffects(int[] phases, double[] effects) {
        for (int row = 0; row < effects.length; row++) {
            int phase = phases[row];
            if (Double.isNaN(effectsByPhase[phase])) {
                effectsByPhase[phase] = reader.combineFourierTerms(coefficients, phase);
            }
            effects[row] += effectsByPhase[phase];
        }
    }
}
