package io.arimadb.expression.type;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableBiMap;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;

/**
 * The type of an expression. DuckDB has no decimal of unlimited precision, so a {@code numeric} is a DECIMAL where its
 * scale is known before execution, and otherwise a DOUBLE.
 *
 * @param scale the fractional digits of an exact numeric, or of each element of an array of them; otherwise negative
 */
public record SqlType(PgType pgType, int scale) {
    public static final int MAX_PRECISION = 38;

    private static final int NO_SCALE = -1;

    /** A column that was declared numeric. It computes as a numeric, but is reported as what it stores. */
    public static final SqlType STORED_NUMERIC = new SqlType(PgType.NUMERIC, -2);

    /** The name of a function in a system catalog. */
    public static final SqlType REGPROC = new SqlType(PgType.TEXT, -2);

    /**
     * A function's time column whose type was unknown when the statement was prepared. It is text that orders as a time.
     * Each lower scale is a variant, whose distance from this one holds {@link #getSourceMask} and {@link #isMixedTimeText}.
     */
    public static final SqlType TIME_TEXT = new SqlType(PgType.TEXT, -8);

    /** The types of the name that is shown for each of {@link #OID_ALIASES}. */
    public static final ImmutableBiMap<String, SqlType> OBJECT_NAMES = ImmutableBiMap.of(
            "regclass", new SqlType(PgType.TEXT, -3),
            "regtype", new SqlType(PgType.TEXT, -4),
            "regnamespace", new SqlType(PgType.TEXT, -5));

    /** The types of an oid whose text is the name of its object. */
    public static final ImmutableBiMap<String, SqlType> OID_ALIASES = ImmutableBiMap.of(
            "regclass", new SqlType(PgType.OID, -2),
            "regtype", new SqlType(PgType.OID, -3),
            "regnamespace", new SqlType(PgType.OID, -4));

    /** Returns the type of a column of a catalog view. DuckDB has one string type, but drivers rely on these others. */
    public static SqlType ofCatalogColumn(String name, PgType pgType) {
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

    public PgType getResultType() {
        return pgType == PgType.UNKNOWN ? PgType.TEXT : equals(STORED_NUMERIC) ? PgType.FLOAT8 : pgType;
    }

    /** Returns the type to which a statement's result is cast, so that it shows the names of {@link #OID_ALIASES}. */
    public SqlType getDisplayType() {
        return isArray()
                ? getElementType().getDisplayType().getArrayType()
                : OID_ALIASES.containsValue(this)
                        ? requireNonNull(OBJECT_NAMES.get(OID_ALIASES.inverse().get(this)))
                        : this;
    }

    public boolean isTimeText() {
        return hasTimeText() && !isArray();
    }

    public boolean hasTimeText() {
        return scale <= TIME_TEXT.scale;
    }

    /** Returns the bits of the calls whose times this time text can hold. */
    public int getSourceMask() {
        return (TIME_TEXT.scale - scale) / 2;
    }

    /** Returns whether this time text was merged with other text, whose values need not be times. */
    public boolean isMixedTimeText() {
        return (TIME_TEXT.scale - scale) % 2 != 0;
    }

    public SqlType withTimeSources(int sourceMask, boolean isMixed) {
        return new SqlType(pgType, TIME_TEXT.scale - 2 * sourceMask - (isMixed ? 1 : 0));
    }

    /** Returns the type that holds every value of {@link #pgType}, and orders them as this type does. */
    public SqlType getWidestType() {
        return hasTimeText() ? withTimeSources(getSourceMask(), /* isMixed= */ true) : of(pgType);
    }

    public boolean isDecimal() {
        return pgType == PgType.NUMERIC && scale >= 0;
    }

    public boolean isInteger() {
        return pgType == PgType.INT2 || pgType == PgType.INT4 || pgType == PgType.INT8;
    }

    public boolean isFloat() {
        return pgType == PgType.FLOAT4 || pgType == PgType.FLOAT8;
    }

    public boolean isNumber() {
        return isInteger() || isFloat() || pgType == PgType.NUMERIC || pgType == PgType.OID;
    }

    public boolean isString() {
        return switch (pgType) {
            case TEXT, VARCHAR, BPCHAR, NAME, CHAR -> true;
            default -> false;
        };
    }

    public boolean isArray() {
        return pgType.getElementType() != null;
    }

    public boolean hasIntervals() {
        return pgType == PgType.INTERVAL || pgType.getElementType() == PgType.INTERVAL;
    }

    public SqlType getElementType() {
        return new SqlType(requireNonNull(pgType.getElementType()), scale);
    }

    public SqlType getArrayType() {
        return new SqlType(
                pgType.findArrayType()
                        .orElseThrow(() -> new ArimadbException(
                                ErrorCode.FEATURE_NOT_SUPPORTED, "an array of " + this + " is not supported")),
                scale);
    }

    @Override
    public String toString() {
        return pgType.getSqlName();
    }
}
