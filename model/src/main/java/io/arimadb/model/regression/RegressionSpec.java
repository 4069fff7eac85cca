package io.arimadb.model.regression;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.model.Arguments;
import io.arimadb.model.Transform;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The regression that a search declares (docs/regressors.md). Its terms are the columns, and then the Fourier terms.
 *
 * @param tableName the table of {@code columnNames}; null for the source table
 */
public record RegressionSpec(
        Transform transform,
        List<String> columnNames,
        @Nullable String tableName,
        FourierTerms fourier,
        Method method) {
    public static final int MAX_TERM_COUNT = 256;

    /** How the regressors' coefficients are estimated. Searches store these names. */
    public enum Method {
        /** Together with the AR and MA coefficients, as R's {@code xreg}. */
        JOINT,
        /** By ordinary least squares on the differenced rows, before the AR and MA coefficients. */
        LEAST_SQUARES
    }

    public RegressionSpec {
        Arguments.checkRange(
                "the number of regressors and Fourier terms",
                columnNames.size() + (long) fourier.listTerms().size(),
                0,
                MAX_TERM_COUNT);
        if (tableName != null && columnNames.isEmpty()) {
            throw new ArimadbException(
                    ErrorCode.INVALID_PARAMETER_VALUE, "regressor_table needs regressors, which names its columns");
        }
    }

    public List<String> listTermNames() {
        return Stream.concat(columnNames.stream(), fourier.listTerms().stream().map(FourierTerms.Term::getName))
                .toList();
    }

    /** Returns the columns that come from the source table. */
    public List<String> listSourceColumnNames() {
        return tableName == null ? columnNames : List.of();
    }
}
