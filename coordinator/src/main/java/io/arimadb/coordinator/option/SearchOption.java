package io.arimadb.coordinator.option;

import java.util.Optional;
import java.util.function.Function;

/**
 * An optional argument of a search.
 *
 * @param name that of the SQL argument, of the column of {@code arima_fits} and of the stored value. The command line has it with hyphens
 * @param description the help text
 * @param defaultValue is evaluated at submission, and stored with the search
 * @param legacyValue the value of a search that was stored without this option
 */
public record SearchOption<T>(
        String name,
        OptionType<T> type,
        Scope scope,
        String description,
        Function<OptionContext, Optional<T>> defaultValue,
        Optional<T> legacyValue) {

    /** What an option affects. A function that takes the options of one scope also takes those of the earlier ones. */
    public enum Scope {
        /** Which times the series has: {@code arima_gaps}. */
        TIMES,
        /** Its values: {@code arima_acf}. */
        VALUES,
        /** The fits: {@code arima_fit} and {@code arima_submit}. */
        SEARCH
    }

    /** Creates an option that has no value unless the client gives one. */
    SearchOption(String name, OptionType<T> type, Scope scope, String description) {
        this(name, type, scope, description, _ -> Optional.empty(), Optional.empty());
    }

    SearchOption<T> withDefault(T value) {
        return withComputedDefault(_ -> Optional.of(value));
    }

    SearchOption<T> withComputedDefault(Function<OptionContext, Optional<T>> function) {
        return new SearchOption<>(name, type, scope, description, function, legacyValue);
    }

    SearchOption<T> withLegacyValue(T value) {
        return new SearchOption<>(name, type, scope, description, defaultValue, Optional.of(value));
    }

    String encodeText(String text, OptionContext context) {
        return type.encoder().apply(type.parser().parseValue(name, text, context));
    }

    Optional<String> encodeDefault(OptionContext context) {
        return defaultValue.apply(context).map(type.encoder());
    }
}
