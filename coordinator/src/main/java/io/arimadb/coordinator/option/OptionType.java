package io.arimadb.coordinator.option;

import io.arimadb.expression.type.PgType;
import io.arimadb.storage.ColumnType;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The values of an option.
 *
 * @param sqlType the type of the argument and of the column of {@code arima_fits}
 * @param label stands for the value in the command line's help
 * @param parser validates a client's text
 * @param encoder returns the text that the catalog stores, which {@code decoder} of every later release must read
 * @param formatter returns the column's value, given the type of the source table's time column
 */
public record OptionType<T>(
        PgType sqlType,
        String label,
        Parser<T> parser,
        Function<T, String> encoder,
        Function<String, T> decoder,
        BiFunction<T, ColumnType, @Nullable Object> formatter) {

    /** Converts a client's text, or throws an error that names the option. */
    @FunctionalInterface
    public interface Parser<T> {
        T parseValue(String optionName, String text, OptionContext context);
    }
}
