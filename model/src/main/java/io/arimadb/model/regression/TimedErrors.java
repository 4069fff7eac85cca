package io.arimadb.model.regression;

import io.arimadb.model.FittedModel;
import io.arimadb.model.Transform;
import io.arimadb.model.plan.SeriesPlan;
import io.arimadb.model.plan.TimedSeries;
import io.arimadb.model.series.ChunkedSeries;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The errors of a regression with their times, for forecasts and diagnostics.
 *
 * @param converter takes any view of {@code source}
 * @param readings null if these errors stand for them
 */
public record TimedErrors(
        TimedSeries source,
        Function<ChunkedSeries, ErrorSeries> converter,
        @Nullable TimedSeries readings) implements TimedSeries {
    /** Returns the series that the ARIMA part of {@code model} describes. {@code regression} has the rows of {@code source}. */
    public static TimedErrors of(TimedSeries source, RegressionSeries regression, FittedModel model) {
        return new TimedErrors(
                source, rows -> regression.withRows(rows).getErrors(model), ofReadings(source, regression));
    }

    /** Returns these errors as estimator version 2 sees them, which finds a stuck meter by equal errors. */
    public TimedErrors withoutReadings() {
        return new TimedErrors(source, converter, null);
    }

    /** Returns the readings of {@code source}, without its other columns. */
    private static TimedErrors ofReadings(TimedSeries source, RegressionSeries regression) {
        Design design = regression.design();
        RegressionErrors readings = new RegressionErrors(
                new Design(
                        Transform.NONE,
                        design.storedColumnCount(),
                        null,
                        FourierTerms.NONE,
                        design.grid(),
                        design.zone(),
                        0,
                        false),
                new double[0],
                null);
        return new TimedErrors(source, rows -> new ErrorSeries(regression.withRows(rows), readings, false), null);
    }

    @Override
    public TimedSeries getReadings() {
        return readings == null ? this : readings;
    }

    @Override
    public SeriesPlan getPlan() {
        return source.getPlan();
    }

    @Override
    public ErrorSeries getValues() {
        return converter.apply(source.getValues());
    }

    @Override
    public long[] readKeys(long firstRowIndex, int count) {
        return source.readKeys(firstRowIndex, count);
    }

    @Override
    public ErrorSeries markGaps(int period) {
        return converter.apply(source.markGaps(period));
    }
}
