package io.arimadb.benchmarks.search;

import com.google.common.primitives.Doubles;
import io.arimadb.model.FittedModel;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The part of a fit that benchmarks check. Equal rows are bit-identical.
 *
 * @param estimates the non-seasonal AR and MA coefficients, then the log-likelihood
 */
public record ModelRow(String model, long rowCount, List<Double> estimates) {
    /** The promised agreement with the sequential fit. */
    public static final double MAX_RELATIVE_ERROR = 1e-6;

    static ModelRow fromResultSet(ResultSet row) throws SQLException {
        List<Double> estimates = concatenateArrays(row, "ar_params", "ma_params");
        estimates.add(row.getDouble("log_likelihood"));
        return new ModelRow(row.getString("model"), row.getLong("row_count"), estimates);
    }

    static List<Double> concatenateArrays(ResultSet row, String... columns) throws SQLException {
        List<Double> values = new ArrayList<>();
        for (String column : columns) {
            values.addAll(List.of((Double[]) row.getArray(column).getArray()));
        }
        return values;
    }

    public static ModelRow fromModel(FittedModel model) {
        return new ModelRow(
                model.order().toString(),
                model.rowCount(),
                Doubles.asList(Doubles.concat(
                        model.getArCoefficients(0), model.getMaCoefficients(0), new double[] {model.getLogLikelihood()
                        })));
    }

    /** Returns the order list that fits {@code models}. */
    static String listOrders(Collection<ModelRow> models) {
        return models.stream().map(ModelRow::model).collect(Collectors.joining(";"));
    }

    /** Returns the largest relative difference of an estimate from that of {@code reference}. */
    public double computeRelativeError(ModelRow reference) {
        double error = rowCount == reference.rowCount ? 0 : Double.POSITIVE_INFINITY;
        for (int i = 0; i < estimates.size(); i++) {
            error = Math.max(error, Math.abs(estimates.get(i) / reference.estimates.get(i) - 1));
        }
        return error;
    }
}
