package io.arimadb.coordinator.option;

import static io.arimadb.coordinator.option.OptionTypes.createEnum;
import static io.arimadb.coordinator.option.OptionTypes.createText;
import static io.arimadb.coordinator.option.OptionTypes.createTime;

import com.google.common.collect.ImmutableList;
import io.arimadb.common.Priority;
import io.arimadb.coordinator.catalog.Search;
import io.arimadb.coordinator.option.SearchOption.Scope;
import io.arimadb.model.FitOptions.InitialValues;
import io.arimadb.model.FitOptions.Method;
import io.arimadb.model.Transform;
import io.arimadb.model.grid.TimeInterval;
import io.arimadb.model.readings.OnDuplicate;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.readings.SeriesMode;
import io.arimadb.model.regression.FourierTerms;
import io.arimadb.model.regression.RegressionSpec;
import io.arimadb.rpc.search.AutomaticSearch;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;

/**
 * The options of a search. An entry of {@link #ALL} is an argument of the SQL functions, a column of {@code arima_fits}, an option of
 * {@code arimadb fit} and a part of the stored search.
 */
public final class SearchOptions {
    public static final SearchOption<Boolean> INCLUDE_MEAN = new SearchOption<>(
            AutomaticSearch.INCLUDE_MEAN_OPTION,
            OptionTypes.BOOLEAN,
            Scope.SEARCH,
            "Fits a mean, which is a drift after differencing. Default: true for an order without differencing.");

    public static final SearchOption<InitialValues> INITIAL_VALUES = new SearchOption<>(
                    "initial_values",
                    createEnum(InitialValues.class),
                    Scope.SEARCH,
                    "Where the optimizer starts. Default: summary.")
            .withDefault(InitialValues.SUMMARY);

    public static final SearchOption<String> REQUEST_ID = new SearchOption<>(
            "request_id", createText(256), Scope.SEARCH, "Makes a repeated submission return the first one's search.");

    public static final SearchOption<Long> TIME_FROM = new SearchOption<>(
            "time_from",
            createTime(/* isLowerBound= */ true),
            Scope.TIMES,
            "The first time to fit. A time without an offset is in --time-zone.");

    public static final SearchOption<Long> TIME_TO =
            new SearchOption<>("time_to", createTime(/* isLowerBound= */ false), Scope.TIMES, "The last time to fit.");

    public static final SearchOption<OnDuplicate> ON_DUPLICATE = new SearchOption<>(
                    "on_duplicate",
                    createEnum(OnDuplicate.class),
                    Scope.VALUES,
                    "Resolves several readings of one time. Default: error.")
            .withDefault(OnDuplicate.ERROR);

    /** The default can depend on the order, so a search stores it for each fit. */
    public static final SearchOption<OnGap> ON_GAP = new SearchOption<>(
            "on_gap",
            createEnum(OnGap.class),
            Scope.VALUES,
            "How the fit treats missing readings. Default: likelihood.");

    public static final SearchOption<Method> METHOD = new SearchOption<>(
                    "method",
                    createEnum(Method.class),
                    Scope.SEARCH,
                    "css conditions on the first rows; ml maximizes the exact likelihood. Default: css.")
            .withDefault(Method.CSS)
            .withLegacyValue(Method.CSS);

    /** A search without a value is neither checked against a zone nor refused for irregular times. */
    public static final SearchOption<ZoneId> TIME_ZONE = new SearchOption<>(
                    "time_zone",
                    OptionTypes.ZONE,
                    Scope.TIMES,
                    "The zone whose clock the times of a timestamptz follow. Default: PGTZ, or UTC.")
            .withComputedDefault(context -> Optional.of(context.timeZone()));

    public static final SearchOption<TimeInterval> TIME_INTERVAL = new SearchOption<>(
            "time_interval",
            TimeIntervals.TYPE,
            Scope.TIMES,
            "The interval of the readings, such as '30 minutes' or '1 month'. Default: inferred.");

    public static final SearchOption<Long> TIME_ORIGIN = new SearchOption<>(
            "time_origin",
            createTime(/* isLowerBound= */ false),
            Scope.TIMES,
            "Any time at which a reading is due. Default: inferred.");

    public static final SearchOption<Priority> PRIORITY = new SearchOption<>(
                    "priority",
                    createEnum(Priority.class),
                    Scope.SEARCH,
                    "A batch search yields to interactive ones. Default: interactive.")
            .withDefault(Priority.INTERACTIVE)
            .withLegacyValue(Priority.INTERACTIVE);

    public static final SearchOption<List<String>> REGRESSORS = new SearchOption<>(
            "regressors",
            OptionTypes.NAMES,
            Scope.SEARCH,
            "The columns of a regression whose errors follow the order.");

    public static final SearchOption<String> REGRESSOR_TABLE = new SearchOption<>(
            Search.REGRESSOR_TABLE_OPTION,
            createText(256),
            Scope.SEARCH,
            "A small table with those columns, matched by time. Default: the series' table.");

    public static final SearchOption<FourierTerms> FOURIER = new SearchOption<>(
            "fourier",
            OptionTypes.FOURIER,
            Scope.SEARCH,
            "Adds sines and cosines of the local time as regressors, such as '48:12; 336:27'.");

    public static final SearchOption<Transform> TRANSFORM = new SearchOption<>(
                    "transform",
                    createEnum(Transform.class),
                    Scope.SEARCH,
                    "log models the logarithm of the values. Default: none.")
            .withLegacyValue(Transform.NONE);

    public static final SearchOption<RegressionSpec.Method> REGRESSION = new SearchOption<>(
            "regression",
            createEnum(RegressionSpec.Method.class),
            Scope.SEARCH,
            "least_squares estimates the regressors' coefficients before the others. Default: joint.");

    public static final SearchOption<List<String>> SERIES_IDS = new SearchOption<>(
            "series_ids", OptionTypes.NAMES, Scope.TIMES, "The series of a table that has many. Default: all.");

    public static final SearchOption<SeriesMode> SERIES_MODE = new SearchOption<>(
            "series_mode",
            createEnum(SeriesMode.class),
            Scope.VALUES,
            "Fits one model to several series: concatenate joins them end to end, and pool treats them as independent.");

    /** Add new options at the end: this is the order of positional arguments and of columns. */
    public static final ImmutableList<SearchOption<?>> ALL = ImmutableList.of(
            INCLUDE_MEAN,
            INITIAL_VALUES,
            REQUEST_ID,
            TIME_FROM,
            TIME_TO,
            ON_DUPLICATE,
            ON_GAP,
            METHOD,
            TIME_ZONE,
            TIME_INTERVAL,
            TIME_ORIGIN,
            PRIORITY,
            REGRESSORS,
            REGRESSOR_TABLE,
            FOURIER,
            TRANSFORM,
            REGRESSION,
            SERIES_IDS,
            SERIES_MODE);

    private SearchOptions() {}
}
