package io.arimadb.coordinator.option;

import static io.arimadb.coordinator.option.SearchOptions.TIME_FROM;
import static io.arimadb.coordinator.option.SearchOptions.TIME_TO;
import static io.arimadb.coordinator.option.SearchOptions.TIME_ZONE;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.SqlLimits;
import io.arimadb.model.Transform;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.readings.SeriesMode;
import io.arimadb.model.regression.FourierTerms;
import io.arimadb.model.regression.RegressionSpec;
import io.arimadb.storage.ColumnType;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The values of a search's options, by name and as the catalog stores them.
 *
 * @param arguments those that the client gave
 * @param defaults those of the other options at the submission, so that a later release or session does not change the search
 */
public record OptionValues(ImmutableMap<String, String> arguments, ImmutableMap<String, String> defaults) {
    /** The catalog stores the ids with the search. */
    private static final int MAX_SERIES_ID_COUNT = 10_000;

    /** Validates a client's {@code texts}, by option name, and adds the defaults. */
    public static OptionValues parse(Map<String, String> texts, OptionContext sessionContext) {
        String zoneText = texts.get(TIME_ZONE.name());
        OptionContext context = zoneText == null
                ? sessionContext
                : new OptionContext(sessionContext.timeType(), OptionTypes.parseZone(TIME_ZONE.name(), zoneText));
        ImmutableMap.Builder<String, String> arguments = ImmutableMap.builder();
        ImmutableMap.Builder<String, String> defaults = ImmutableMap.builder();
        for (SearchOption<?> option : SearchOptions.ALL) {
            String text = texts.get(option.name());
            if (text == null) {
                option.encodeDefault(context).ifPresent(value -> defaults.put(option.name(), value));
            } else {
                arguments.put(option.name(), option.encodeText(text, context));
            }
        }
        OptionValues values = new OptionValues(arguments.buildOrThrow(), defaults.buildOrThrow());
        if (values.findValue(TIME_FROM).orElse(Long.MIN_VALUE)
                > values.findValue(TIME_TO).orElse(Long.MAX_VALUE)) {
            throw new ArimadbException(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "time_from %s is after time_to %s"
                            .formatted(texts.get(TIME_FROM.name()), texts.get(TIME_TO.name())));
        }
        values.checkRegression();
        values.checkSeries();
        return values;
    }

    /** Returns null unless the options name regressors, Fourier terms or a transform. */
    public @Nullable RegressionSpec getRegression() {
        RegressionSpec spec = new RegressionSpec(
                getValue(SearchOptions.TRANSFORM),
                findValue(SearchOptions.REGRESSORS).orElse(List.of()),
                findValue(SearchOptions.REGRESSOR_TABLE).orElse(null),
                findValue(SearchOptions.FOURIER).orElse(FourierTerms.NONE),
                findValue(SearchOptions.REGRESSION).orElse(RegressionSpec.Method.JOINT));
        return spec.transform() == Transform.NONE
                        && spec.columnNames().isEmpty()
                        && spec.fourier().seasons().isEmpty()
                ? null
                : spec;
    }

    public <T> Optional<T> findValue(SearchOption<T> option) {
        return Optional.ofNullable(arguments.getOrDefault(option.name(), defaults.get(option.name())))
                .map(option.type().decoder())
                .or(option::legacyValue);
    }

    /** Returns the value of an option that has a default. */
    public <T> T getValue(SearchOption<T> option) {
        return findValue(option).orElseThrow();
    }

    public boolean hasArgument(SearchOption<?> option) {
        return arguments.containsKey(option.name());
    }

    /** Returns the value for the option's column of {@code arima_fits}. */
    public <T> @Nullable Object formatValue(SearchOption<T> option, ColumnType timeType) {
        return findValue(option)
                .map(value -> option.type().formatter().apply(value, timeType))
                .orElse(null);
    }

    public <T> OptionValues withArgument(SearchOption<T> option, T value) {
        return new OptionValues(putValue(arguments, option, value), defaults);
    }

    public <T> OptionValues withDefault(SearchOption<T> option, T value) {
        return new OptionValues(arguments, putValue(defaults, option, value));
    }

    public OptionValues withoutArgument(SearchOption<?> option) {
        return new OptionValues(
                ImmutableMap.copyOf(Maps.filterKeys(arguments, name -> !name.equals(option.name()))), defaults);
    }

    public OptionValues withoutDefault(SearchOption<?> option) {
        return new OptionValues(
                arguments, ImmutableMap.copyOf(Maps.filterKeys(defaults, name -> !name.equals(option.name()))));
    }

    /** Returns whether the values agree in every option that either client gave. The defaults may have changed in between. */
    public boolean hasSameArguments(OptionValues other) {
        return SearchOptions.ALL.stream()
                .filter(option -> hasArgument(option) || other.hasArgument(option))
                .allMatch(option -> findValue(option).equals(other.findValue(option)));
    }

    private static <T> ImmutableMap<String, String> putValue(
            Map<String, String> texts, SearchOption<T> option, T value) {
        return ImmutableMap.<String, String>builder()
                .putAll(texts)
                .put(option.name(), option.type().encoder().apply(value))
                .buildKeepingLast();
    }

    private void checkSeries() {
        SqlLimits.checkLimit(
                "the length of series_ids",
                findValue(SearchOptions.SERIES_IDS).orElse(List.of()).size(),
                MAX_SERIES_ID_COUNT);
        SeriesMode mode = findValue(SearchOptions.SERIES_MODE).orElse(null);
        OnGap onGap = findValue(SearchOptions.ON_GAP).orElse(OnGap.DEFAULT);
        if (mode == SeriesMode.POOL
                && !EnumSet.of(OnGap.LIKELIHOOD, OnGap.ERROR, OnGap.CONSECUTIVE).contains(onGap)) {
            throw new ArimadbException(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "series_mode => 'pool' maximizes the likelihood of the readings, so set on_gap => 'likelihood', 'error' or 'consecutive'");
        }
        if (mode != null && getRegression() != null) {
            throw new ArimadbException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "series_mode cannot be combined with regressors, fourier or transform; select one series with series_ids");
        }
    }

    private void checkRegression() {
        OnGap onGap = findValue(SearchOptions.ON_GAP).orElse(OnGap.DEFAULT);
        if (getRegression() != null
                && EnumSet.of(OnGap.DRAW, OnGap.INTERPOLATE, OnGap.BRIDGE).contains(onGap)) {
            throw new ArimadbException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "on_gap => '%s' cannot be combined with regressors, fourier or transform; use the default, 'likelihood'"
                            .formatted(Ascii.toLowerCase(onGap.name())));
        }
    }
}
