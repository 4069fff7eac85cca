package io.arimadb.sql.query.translate;

import io.arimadb.sql.query.builtin.TimeKeys;
import io.arimadb.sql.type.PgType;

/**
 * Converts from and to {@link SqlType#TIME_TEXT}. In DuckDB, such a value is its sort key followed by its text, so every
 * sort, aggregate and window orders it as a time.
 */
public final class TimeTexts {
    /** The parameter that holds the type names for {@link TimeKeys}, which are known only in an execution. */
    public static final String TYPE_NAMES_PARAMETER = "time_types";

    private static final SqlType TEXT = SqlType.of(PgType.TEXT);

    private TimeTexts() {}

    static Expr prependSortKey(Expr value, SqlType target) {
        return Expr.of(callFunction("java_prepend_sort_key", value).sql(), target);
    }

    /** Returns a time text, or an array of them, as plain text, and any other value unchanged. */
    static Expr removeSortKey(Expr value) {
        if (!value.type().hasTimeText()) {
            return value;
        }
        return value.type().isArray()
                ? CastTranslator.mapElements(value, TimeTexts::removeSortKey)
                : Expr.of("substr(%s, %d)".formatted(value.sql(), TimeKeys.KEY_LENGTH + 1), TEXT);
    }

    static Expr normalizeValue(Expr value, SqlType target) {
        return prependSortKey(callFunction("java_normalize_time_text", value), target);
    }

    /** With {@link SqlType#TIME_TEXT} as {@code comparisonType}, text that is no time raises an error. */
    static Expr getComparisonKey(Expr value, SqlType comparisonType) {
        if (value.type().equals(SqlType.TIME_TEXT)) {
            return Expr.of("left(%s, %d)".formatted(value.sql(), TimeKeys.KEY_LENGTH), TEXT);
        }
        return callFunction(
                comparisonType.equals(SqlType.TIME_TEXT) ? "java_get_order_key" : "java_get_equality_key", value);
    }

    private static Expr callFunction(String name, Expr value) {
        return Expr.of(
                "%s(%s, %s)"
                        .formatted(
                                name,
                                CastTranslator.castValue(value, TEXT).sql(),
                                Literals.createParameter(TYPE_NAMES_PARAMETER, PgType.TEXT)
                                        .sql()),
                TEXT);
    }
}
