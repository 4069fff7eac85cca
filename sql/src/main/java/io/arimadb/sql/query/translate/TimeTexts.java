package io.arimadb.sql.query.translate;

import io.arimadb.expression.function.TimeKeys;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;

/**
 * Converts from and to {@link SqlType#TIME_TEXT}. In DuckDB, such a value is its sort key followed by its text, so every
 * sort, aggregate and window orders it as a time.
 */
public final class TimeTexts {
    /** With a source mask appended, it names the parameter that holds those calls' type names for {@link TimeKeys}. */
    public static final String TYPE_NAMES_PREFIX = "time_types_";

    /** A string literal that is resolved to this type, which has no source, gives the text to parse as a time when the statement runs. */
    static final SqlType UNPARSED_TYPE = SqlType.TIME_TEXT;

    private static final int SOURCE_BIT_COUNT = 29;

    private static final SqlType TEXT = SqlType.of(PgType.TEXT);

    private TimeTexts() {}

    /** Sources that share a bit are read in their common time type. */
    public static int getSourceBit(String sourceName) {
        return 1 << (Integer.parseInt(sourceName) % SOURCE_BIT_COUNT);
    }

    static Expr prependSortKey(Expr value, SqlType target) {
        return Expr.of(callFunction("java_prepend_sort_key", value, target).sql(), target);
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
        return prependSortKey(callFunction("java_normalize_time_text", value, target), target);
    }

    /** Returns whether {@code type} holds only times, of several calls. A USING column then has the key and text of one call. */
    static boolean hasSeveralSources(SqlType type) {
        return type.isTimeText() && !type.isMixedTimeText() && Integer.bitCount(type.getSourceMask()) > 1;
    }

    /** Unless {@code comparisonType} is mixed, text that is no time raises an error. */
    static Expr getComparisonKey(Expr value, SqlType comparisonType) {
        if (!hasSeveralSources(value.type())
                && value.type()
                        .equals(comparisonType.withTimeSources(comparisonType.getSourceMask(), /* isMixed= */ false))) {
            return Expr.of("left(%s, %d)".formatted(value.sql(), TimeKeys.KEY_LENGTH), TEXT);
        }
        return callFunction(
                comparisonType.isMixedTimeText() ? "java_get_equality_key" : "java_get_order_key",
                value.literal() != null && value.resolver() != null
                        ? value.resolver().apply(UNPARSED_TYPE)
                        : value,
                comparisonType);
    }

    private static Expr callFunction(String name, Expr value, SqlType timeText) {
        return Expr.of(
                "%s(%s, %s)"
                        .formatted(
                                name,
                                CastTranslator.castValue(value, TEXT).sql(),
                                Literals.createParameter(TYPE_NAMES_PREFIX + timeText.getSourceMask(), PgType.TEXT)
                                        .sql()),
                TEXT);
    }
}
