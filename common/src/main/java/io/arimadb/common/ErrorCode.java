package io.arimadb.common;

/** Stable failure codes. Each has the SQLSTATE that a client sees and a category that decides on retries. */
public enum ErrorCode {
    FEATURE_NOT_SUPPORTED("0A000", Category.USER),
    /** A prepared query would return other columns than it has described. */
    RESULT_TYPE_CHANGED("0A000", Category.USER),
    PROTOCOL_VIOLATION("08P01", Category.USER),
    CARDINALITY_VIOLATION("21000", Category.USER),
    /** The rows cannot be fitted: too few, constant, duplicated, not finite or with gaps. */
    INVALID_SERIES("22000", Category.USER),
    NUMERIC_VALUE_OUT_OF_RANGE("22003", Category.USER),
    NULL_VALUE_NOT_ALLOWED("22004", Category.USER),
    INVALID_DATETIME_FORMAT("22007", Category.USER),
    DATETIME_FIELD_OVERFLOW("22008", Category.USER),
    DIVISION_BY_ZERO("22012", Category.USER),
    CHARACTER_NOT_IN_REPERTOIRE("22021", Category.USER),
    INVALID_PARAMETER_VALUE("22023", Category.USER),
    INVALID_TEXT_REPRESENTATION("22P02", Category.USER),
    INVALID_BINARY_REPRESENTATION("22P03", Category.USER),
    BAD_COPY_FILE_FORMAT("22P04", Category.USER),
    NOT_CONVERGED("22R01", Category.USER),
    NOT_NULL_VIOLATION("23502", Category.USER),
    UNIQUE_VIOLATION("23505", Category.USER),
    ACTIVE_SQL_TRANSACTION("25001", Category.USER),
    READ_ONLY_SQL_TRANSACTION("25006", Category.USER),
    NO_ACTIVE_SQL_TRANSACTION("25P01", Category.USER),
    IN_FAILED_TRANSACTION("25P02", Category.USER),
    IDLE_IN_TRANSACTION_TIMEOUT("25P03", Category.USER),
    UNDEFINED_PREPARED_STATEMENT("26000", Category.USER),
    INVALID_AUTHORIZATION_SPECIFICATION("28000", Category.USER),
    INVALID_PASSWORD("28P01", Category.USER),
    UNDEFINED_CURSOR("34000", Category.USER),
    UNDEFINED_SAVEPOINT("3B001", Category.USER),
    UNDEFINED_DATABASE("3D000", Category.USER),
    UNDEFINED_SCHEMA("3F000", Category.USER),
    SERIALIZATION_FAILURE("40001", Category.USER),
    INSUFFICIENT_PRIVILEGE("42501", Category.USER),
    SYNTAX_ERROR("42601", Category.USER),
    DUPLICATE_COLUMN("42701", Category.USER),
    AMBIGUOUS_COLUMN("42702", Category.USER),
    UNDEFINED_COLUMN("42703", Category.USER),
    UNDEFINED_OBJECT("42704", Category.USER),
    DUPLICATE_OBJECT("42710", Category.USER),
    WRONG_OBJECT_TYPE("42809", Category.USER),
    GROUPING_ERROR("42803", Category.USER),
    DATATYPE_MISMATCH("42804", Category.USER),
    UNDEFINED_FUNCTION("42883", Category.USER),
    UNDEFINED_TABLE("42P01", Category.USER),
    UNDEFINED_PARAMETER("42P02", Category.USER),
    DUPLICATE_CURSOR("42P03", Category.USER),
    DUPLICATE_PREPARED_STATEMENT("42P05", Category.USER),
    DUPLICATE_TABLE("42P07", Category.USER),
    AMBIGUOUS_PARAMETER("42P08", Category.USER),
    INVALID_COLUMN_REFERENCE("42P10", Category.USER),
    INVALID_TABLE_DEFINITION("42P16", Category.USER),
    LIMIT_EXCEEDED("54000", Category.USER),
    OBJECT_NOT_IN_PREREQUISITE_STATE("55000", Category.USER),
    WORKER_DECOMMISSIONED("55R01", Category.USER),
    QUERY_CANCELED("57014", Category.USER),
    ADMIN_SHUTDOWN("57P01", Category.USER),

    /** A commit was sent, and whether it took effect is not known. */
    OUTCOME_UNKNOWN("40003", Category.RESOURCE),
    INSUFFICIENT_RESOURCES("53000", Category.RESOURCE),
    DISK_FULL("53100", Category.RESOURCE),
    OUT_OF_MEMORY("53200", Category.RESOURCE),
    TOO_MANY_CONNECTIONS("53300", Category.RESOURCE),
    /** A worker, a block or a quorum of coordinators is unreachable. */
    UNAVAILABLE("57P03", Category.RESOURCE),
    IO_ERROR("58030", Category.RESOURCE),
    DATA_CORRUPTED("XX001", Category.RESOURCE),

    UNSUPPORTED_FORMAT_VERSION("XX003", Category.INTERNAL),
    INTERNAL_ERROR("XX000", Category.INTERNAL);

    /** Only a {@link #RESOURCE} failure can succeed later or on another node. */
    public enum Category {
        USER,
        RESOURCE,
        INTERNAL
    }

    private final String sqlState;
    private final Category category;

    ErrorCode(String sqlState, Category category) {
        this.sqlState = sqlState;
        this.category = category;
    }

    public String getSqlState() {
        return sqlState;
    }

    public Category getCategory() {
        return category;
    }
}
