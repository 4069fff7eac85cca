package io.arimadb.sql.query.translate;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableBiMap;
import io.arimadb.expression.type.PgType;
import io.arimadb.sql.query.ResultColumn;
import io.arimadb.sql.query.duckdb.DuckDbValues;

/**
 * The type of an expression. DuckDB has no decimal of unlimited precision, so a {@code numeric} is a DECIMAL where its
 * scale is known before execution, and otherwise a DOUBLE.
 *
 * @param scale the fractional digits of an exact numeric, or of each element of an array of them; otherwise negative
 */
public record SqlType(PgType pgType, int scale) {
    static final int MAX_PRECISION = 38;

    private static final int NO_SCALE = -1;

    /** A column that was declared numeric. It computes as a numeric, but is reported as what it stores. */
    public static final SqlType STORED_NUMERIC = new SqlType(PgType.NUMERIC, -2);

    /** The name of a function in a system catalog. */
    static final SqlType REGPROC = new SqlType(PgType.TEXT, -2);

    /**
     * A function's time column whose type was unknown when the statement was prepared. It is text that orders as a time.
     * Each lower scale is a variant, whose distance from this one holds {@link #getSourceMask} and {@link #isMixedTimeText}.
     */
    public static final SqlType TIME_TEXT = new SqlType(PgType.TEXT, -8);

    /** The types of the name that is shown for each of {@link #OID_ALIASES}. */
    static final ImmutableBiMap<String, SqlType> OBJECT_NAMES = ImmutableBiMap.of(
            "regclass", new SqlType(PgType.TEXT, -3),
            "regtype", new SqlType(PgType.TEXT, -4),
            "regnamespace", new SqlType(PgType.TEXT, -5));

    /** The types of an oid whose text is the name of its object. */
    static final ImmutableBiMap<String, SqlType> OID_ALIASES = ImmutableBiMap.of(
            "regclass", new SqlType(PgType.OID, -2),
            "regtype", new SqlType(PgType.OID, -3),
            "regnamespace", new SqlType(PgType.OID, -4));

    /** Returns the type of a column of a catalog view. DuckDB has one string type, but drivers rely on these others. */
    static SqlType ofCatalogColumn(String name, PgType pgType) {
        return switch (name) {
            case "typtype", "typdelim" -> of(PgType.CHAR);
            case "typreceive", "typsend" -> REGPROC;
            default -> of(pgType);
        };
    }

    /** A numeric of this type is a double. */
    public static SqlType of(PgType pgType) {
        return new SqlType(pgType, NO_SCALE);
    }

    public static SqlType ofDecimal(int scale) {
        return new SqlType(PgType.NUMERIC, scale);
    }

    /** Returns the type that a scan gives to a column of {@code pgType}. */
    public static SqlType ofScanned(PgType pgType) {
        return pgType == PgType.NUMERIC ? ofDecimal(0) : of(pgType);
    }

    PgType getResultType() {
        return pgType == PgType.UNKNOWN ? PgType.TEXT : equals(STORED_NUMERIC) ? PgType.FLOAT8 : pgType;
    }

    /** Returns the type to which a statement's result is cast, so that it shows the names of {@link #OID_ALIASES}. */
    SqlType getDisplayType() {
        return isArray()
                ? getElementType().getDisplayType().getArrayType()
                : OID_ALIASES.containsValue(this)
                        ? requireNonNull(OBJECT_NAMES.get(OID_ALIASES.inverse().get(this)))
                        : this;
    }

    ResultColumn.Kind getResultKind() {
        if (isTimeText()) {
            return isMixedTimeText() ? ResultColumn.Kind.MIXED_TIME_TEXT : ResultColumn.Kind.TIME_TEXT;
        }
        if (OBJECT_NAMES.containsValue(this)) {
            return ResultColumn.Kind.OBJECT_NAME;
        }
        return equals(STORED_NUMERIC) ? ResultColumn.Kind.STORED_NUMERIC : ResultColumn.Kind.PLAIN;
    }

    boolean isTimeText() {
        return hasTimeText() && !isArray();
    }

    boolean hasTimeText() {
        return scale <= TIME_TEXT.scale;
    }

    /** Returns the {@link TimeTexts#getSourceBit bits} of the calls whose times this time text can hold. */
    int getSourceMask() {
        return (TIME_TEXT.scale - scale) / 2;
    }

    /** Returns whether this time text was merged with other text, whose values need not be times. */
    boolean isMixedTimeText() {
        return (TIME_TEXT.scale - scale) % 2 != 0;
    }

    SqlType withTimeSources(int sourceMask, boolean isMixed) {
        return new SqlType(pgType, TIME_TEXT.scale - 2 * sourceMask - (isMixed ? 1 : 0));
    }

    /** Returns the type that holds every value of {@link #pgType}, and orders them as this type does. */
    SqlType getWidestType() {
        return hasTimeText() ? withTimeSources(getSourceMask(), /* isMixed= */ true) : of(pgType);
    }

    boolean isDecimal() {
        return pgType == PgType.NUMERIC && scale >= 0;
    }

    boolean isInteger() {
        return pgType == PgType.INT2 || pgType == PgType.INT4 || pgType == PgType.INT8;
    }

    boolean isFloat() {
        return pgType == PgType.FLOAT4 || pgType == PgType.FLOAT8;
    }

    boolean isNumber() {
        return isInteger() || isFloat() || pgType == PgType.NUMERIC || pgType == PgType.OID;
    }

    boolean isString() {
        return switch (pgType) {
            case TEXT, VARCHAR, BPCHAR, NAME, CHAR -> true;
            default -> false;
        };
    }

    boolean isArray() {
        return pgType.getElementType() != null;
    }

    boolean hasIntervals() {
        return pgType == PgType.INTERVAL || pgType.getElementType() == PgType.INTERVAL;
    }

    SqlType getElementType() {
        return new SqlType(requireNonNull(pgType.getElementType()), scale);
    }

    SqlType getArrayType() {
        return new SqlType(
                pgType.findArrayType().orElseThrow(() -> Errors.createUnsupportedError("an array of " + this)), scale);
    }

    String getDuckDbName() {
        if (isArray()) {
            return getElementType().getDuckDbName() + "[]";
        }
        return isDecimal()
                ? "DECIMAL(%d, %d)".formatted(MAX_PRECISION, scale)
                : DuckDbValues.getTypeName(pgType == PgType.NUMERIC ? PgType.FLOAT8 : pgType);
    }

    @Override
    public String toString() {
        return pgType.getSqlName();
    }
}
