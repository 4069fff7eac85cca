package io.arimadb.sql.query.duckdb;

import io.arimadb.expression.type.PgType;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A DuckDB logical type.
 *
 * @param byteSize the size of one value in a vector
 * @param scale the fractional digits of a decimal
 * @param elementType null unless this is a list
 */
record VectorType(
        Kind kind, int byteSize, int scale, @Nullable VectorType elementType) {
    private static final int MAX_DECIMAL_WIDTH = 38;

    /** The supported values of the C enum {@code duckdb_type}. The first with a given PgType represents it. */
    enum Kind {
        BOOLEAN(1, 1, PgType.BOOL),
        SMALLINT(3, 2, PgType.INT2),
        TINYINT(2, 1, PgType.INT2),
        INTEGER(4, 4, PgType.INT4),
        BIGINT(5, 8, PgType.INT8),
        UINTEGER(8, 4, PgType.OID),
        FLOAT(10, 4, PgType.FLOAT4),
        DOUBLE(11, 8, PgType.FLOAT8),
        TIMESTAMP(12, 8, PgType.TIMESTAMP),
        DATE(13, 4, PgType.DATE),
        TIME(14, 8, PgType.TIME),
        INTERVAL(15, 16, PgType.INTERVAL),
        DECIMAL(19, 16, PgType.NUMERIC),
        /** The type of a sum of integers. */
        HUGEINT(16, 16, PgType.INT8),
        VARCHAR(17, 16, PgType.TEXT),
        BLOB(18, 16, PgType.BYTEA),
        LIST(24, 16, PgType.TEXT_ARRAY),
        UUID(27, 16, PgType.UUID),
        TIMESTAMPTZ(31, 8, PgType.TIMESTAMPTZ),
        SQLNULL(36, 4, PgType.TEXT);

        private final int id;
        private final int byteSize;
        private final PgType pgType;

        Kind(int id, int byteSize, PgType pgType) {
            this.id = id;
            this.byteSize = byteSize;
            this.pgType = pgType;
        }

        private static Optional<Kind> findKind(Predicate<Kind> predicate) {
            return Arrays.stream(values()).filter(predicate).findFirst();
        }

        private static Optional<Kind> findById(long id) {
            return findKind(kind -> kind.id == (int) id);
        }
    }

    /** Returns the type that holds values of {@code type}. NUMERIC maps to a decimal without fractional digits. */
    static VectorType of(PgType type) {
        PgType elementType = type.getElementType();
        Kind kind = elementType != null
                ? Kind.LIST
                : Kind.findKind(candidate -> candidate.pgType == type).orElse(Kind.VARCHAR);
        return new VectorType(kind, kind.byteSize, 0, elementType == null ? null : of(elementType));
    }

    /** Reads and destroys a {@code duckdb_logical_type}. The result is empty if no PgType represents it. */
    static Optional<VectorType> readAndDestroy(long logicalType) {
        try {
            return Kind.findById(NativeFunction.GET_TYPE_ID.call(logicalType)).flatMap(kind -> switch (kind) {
                case LIST ->
                    readAndDestroy(NativeFunction.LIST_TYPE_CHILD_TYPE.call(logicalType))
                            .filter(element -> element.kind != Kind.LIST)
                            .map(element -> new VectorType(kind, kind.byteSize, 0, element));
                case DECIMAL ->
                    Kind.findById(NativeFunction.DECIMAL_INTERNAL_TYPE.call(logicalType))
                            .map(storage -> new VectorType(
                                    kind,
                                    storage.byteSize,
                                    (byte) NativeFunction.DECIMAL_SCALE.call(logicalType),
                                    null));
                default -> Optional.of(new VectorType(kind, kind.byteSize, 0, null));
            });
        } finally {
            NativeFunction.DESTROY_LOGICAL_TYPE.release(logicalType);
        }
    }

    /** Returns a {@code duckdb_logical_type} that the caller destroys. */
    long createLogicalType() {
        if (elementType == null) {
            return kind == Kind.DECIMAL
                    ? NativeFunction.CREATE_DECIMAL_TYPE.call(MAX_DECIMAL_WIDTH, scale)
                    : NativeFunction.CREATE_LOGICAL_TYPE.call(kind.id);
        }
        long element = elementType.createLogicalType();
        long list = NativeFunction.CREATE_LIST_TYPE.call(element);
        NativeFunction.DESTROY_LOGICAL_TYPE.release(element);
        return list;
    }

    PgType toPgType() {
        return elementType == null
                ? kind.pgType
                : elementType.toPgType().findArrayType().orElseThrow();
    }
}
