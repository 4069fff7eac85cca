package io.arimadb.model.regression;

import io.arimadb.model.plan.TimedSeries;
import java.util.Optional;

/** A series that may have been opened with the columns of a regression. */
public interface RegressionSource extends TimedSeries {
    /** Returns the regression on the rows that the estimator sees, or nothing for an ordinary series. */
    default Optional<RegressionSeries> findRegression() {
        return Optional.empty();
    }
}
