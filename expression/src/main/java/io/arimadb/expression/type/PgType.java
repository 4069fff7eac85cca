package io.arimadb.expression.type;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A PostgreSQL data type with its text and binary formats.
 *
 * <p>Each constant names the Java class of its values. Encoders of numeric types accept any {@link Number}. An array is
 * a one-dimensional {@code List} whose elements may be null. SQL NULL never reaches a codec.
 */
@SuppressWarnings("ImmutableEnumChecker") // Codecs are stateless.
public enum PgType {
    /** {@code Boolean}. */
    BOOL(16, "boolean", 1, ScalarCodecs.BOOL),
    /** {@code byte[]}. */
    BYTEA(17, "bytea", -1, ScalarCodecs.BYTEA),
    /** {@code String}. */
    CHAR(18, "\"char\"", 1, ScalarCodecs.TEXT),
    /** {@code String}. */
    NAME(19, "name", 64, ScalarCodecs.TEXT),
    /** {@code Long}. */
    INT8(20, "bigint", 8, ScalarCodecs.INT8),
    /** {@code Short}. */
    INT2(21, "smallint", 2, ScalarCodecs.INT2),
    /** {@code Integer}. */
    INT4(23, "integer", 4, ScalarCodecs.INT4),
    /** {@code String}. */
    TEXT(25, "text", -1, ScalarCodecs.TEXT),
    /** {@code Long}. */
    OID(26, "oid", 4, ScalarCodecs.OID),
    /** {@code String}. */
    JSON(114, "json", -1, ScalarCodecs.TEXT),
    /** {@code Float}. */
    FLOAT4(700, "real", 4, ScalarCodecs.FLOAT4),
    /** {@code Double}. */
    FLOAT8(701, "double precision", 8, ScalarCodecs.FLOAT8),
    /** {@code String}: a literal or parameter whose type follows from its context. */
    UNKNOWN(705, "unknown", -2, ScalarCodecs.TEXT),
    /** {@code String}. */
    BPCHAR(1042, "character", -1, ScalarCodecs.TEXT),
    /** {@code String}. */
    VARCHAR(1043, "character varying", -1, ScalarCodecs.TEXT),
    /** {@code LocalDate}. */
    DATE(1082, "date", 4, DateTimeCodecs.DATE),
    /** {@code LocalTime}. */
    TIME(1083, "time without time zone", 8, DateTimeCodecs.TIME),
    /** {@code LocalDateTime}. */
    TIMESTAMP(1114, "timestamp without time zone", 8, DateTimeCodecs.TIMESTAMP),
    /** {@code Instant}. */
    TIMESTAMPTZ(1184, "timestamp with time zone", 8, DateTimeCodecs.TIMESTAMPTZ),
    /** {@link PgInterval}. */
    INTERVAL(1186, "interval", 16, new IntervalCodec()),
    /** {@code BigDecimal}, or {@code Double} for NaN and the infinities. */
    NUMERIC(1700, "numeric", -1, new NumericCodec()),
    /** A row constructor, which exists only inside a query. */
    RECORD(2249, "record", -1, ScalarCodecs.TEXT),
    /** {@code java.util.UUID}. */
    UUID(2950, "uuid", 16, ScalarCodecs.UUID_CODEC),

    BOOL_ARRAY(1000, BOOL),
    BYTEA_ARRAY(1001, BYTEA),
    CHAR_ARRAY(1002, CHAR),
    NAME_ARRAY(1003, NAME),
    INT8_ARRAY(1016, INT8),
    INT2_ARRAY(1005, INT2),
    INT4_ARRAY(1007, INT4),
    TEXT_ARRAY(1009, TEXT),
    OID_ARRAY(1028, OID),
    JSON_ARRAY(199, JSON),
    FLOAT4_ARRAY(1021, FLOAT4),
    FLOAT8_ARRAY(1022, FLOAT8),
    BPCHAR_ARRAY(1014, BPCHAR),
    VARCHAR_ARRAY(1015, VARCHAR),
    DATE_ARRAY(1182, DATE),
    TIME_ARRAY(1183, TIME),
    TIMESTAMP_ARRAY(1115, TIMESTAMP),
    TIMESTAMPTZ_ARRAY(1185, TIMESTAMPTZ),
    INTERVAL_ARRAY(1187, INTERVAL),
    NUMERIC_ARRAY(1231, NUMERIC),
    UUID_ARRAY(2951, UUID);

    private static final ImmutableMap<Integer, PgType> TYPES_BY_OID =
            Maps.uniqueIndex(Arrays.asList(values()), PgType::getOid);
    private static final ImmutableMap<String, PgType> TYPES_BY_NAME = indexByName();

    private final int oid;
    private final String sqlName;
    private final int length;
    private final Codec codec;
    private final @Nullable PgType elementType;

    PgType(int oid, String sqlName, int length, Codec codec) {
        this.oid = oid;
        this.sqlName = sqlName;
        this.length = length;
        this.codec = codec;
        this.elementType = null;
    }

    PgType(int oid, PgType elementType) {
        this.oid = oid;
        this.sqlName = elementType.sqlName + "[]";
        this.length = -1;
        this.codec = new ArrayCodec(elementType);
        this.elementType = elementType;
    }

    private static ImmutableMap<String, PgType> indexByName() {
        ImmutableMap.Builder<String, PgType> types = ImmutableMap.builder();
        for (PgType type : values()) {
            types.put(type.getCatalogName(), type).put(type.sqlName, type);
        }
        types.put("int", INT4).put("float", FLOAT8).put("decimal", NUMERIC).put("dec", NUMERIC);
        return types.put("char", BPCHAR).put("char varying", VARCHAR).buildKeepingLast();
    }

    public static Optional<PgType> findByOid(int oid) {
        return Optional.ofNullable(TYPES_BY_OID.get(oid));
    }

    /** Looks up a lower-case name or alias without modifiers, such as {@code int8[]} or {@code double precision}. */
    public static Optional<PgType> findByName(String name) {
        return name.endsWith("[]")
                ? Optional.ofNullable(TYPES_BY_NAME.get(name.substring(0, name.length() - 2)))
                        .flatMap(PgType::findArrayType)
                : Optional.ofNullable(TYPES_BY_NAME.get(name));
    }

    public int getOid() {
        return oid;
    }

    /** Returns the name that {@code format_type} gives, such as {@code double precision[]}. */
    public String getSqlName() {
        return sqlName;
    }

    /** Returns {@code pg_type.typname}, such as {@code _float8}. */
    public String getCatalogName() {
        return elementType == null ? Ascii.toLowerCase(name()) : "_" + elementType.getCatalogName();
    }

    /** Returns {@code pg_type.typlen}, which is negative for types of variable length. */
    public int getLength() {
        return length;
    }

    /** Returns null unless this is an array type. */
    public @Nullable PgType getElementType() {
        return elementType;
    }

    public Optional<PgType> findArrayType() {
        return Arrays.stream(values()).filter(type -> type.elementType == this).findFirst();
    }

    public String formatText(Object value, ZoneId timeZone) {
        return codec.formatText(value, timeZone);
    }

    public Object parseText(String text, ZoneId timeZone) {
        try {
            return codec.parseText(text, timeZone);
        } catch (IllegalArgumentException | ArithmeticException e) {
            throw TextValues.createSyntaxError(this, text);
        }
    }

    public byte[] encodeBinary(Object value) {
        return codec.encodeBinary(value);
    }

    /** Decodes one value from all the remaining bytes of {@code input}, which must be a heap buffer. */
    public Object decodeBinary(ByteBuffer input) {
        int byteCount = input.remaining();
        try {
            Object value = codec.decodeBinary(input);
            if (input.hasRemaining()) {
                throw createBinaryFormatError(byteCount);
            }
            return value;
        } catch (BufferUnderflowException | IllegalArgumentException | ArithmeticException | DateTimeException e) {
            throw createBinaryFormatError(byteCount);
        }
    }

    private ArimadbException createBinaryFormatError(int byteCount) {
        return new ArimadbException(
                ErrorCode.INVALID_BINARY_REPRESENTATION,
                "invalid binary value of " + byteCount + " bytes for type " + sqlName);
    }
}
