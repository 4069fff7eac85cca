package io.arimadb.sql.session;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSet;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.SqlLimits;
import io.arimadb.expression.type.TextValues;
import io.arimadb.sql.query.QueryEngine;
import java.util.Arrays;
import java.util.function.UnaryOperator;

/** A run-time parameter of SET and SHOW. */
@SuppressWarnings("ImmutableEnumChecker") // Normalizers are stateless.
enum Setting {
    APPLICATION_NAME("application_name", "", UnaryOperator.identity()),
    CLIENT_ENCODING("client_encoding", "UTF8", SettingValues::normalizeEncoding),
    CLIENT_MIN_MESSAGES(
            "client_min_messages", "notice", SettingValues.allowChoices("debug", "log", "notice", "warning", "error")),
    DATE_STYLE("DateStyle", "ISO, MDY", SettingValues::normalizeDateStyle),
    DEFAULT_TRANSACTION_ISOLATION("default_transaction_isolation", "read committed", SettingValues::normalizeIsolation),
    DEFAULT_TRANSACTION_READ_ONLY("default_transaction_read_only", "off", SettingValues::normalizeBoolean),
    IDLE_IN_TRANSACTION_SESSION_TIMEOUT("idle_in_transaction_session_timeout", "1h", SettingValues::normalizeDuration),
    MIN_FRAGMENT_ROWS(QueryEngine.MIN_FRAGMENT_ROWS, "100000", SettingValues::normalizeRowCount),
    SEARCH_PATH("search_path", "\"$user\", public", SettingValues::normalizeSearchPath),
    STATEMENT_TIMEOUT("statement_timeout", "0", SettingValues::normalizeDuration),
    TIME_ZONE("TimeZone", "UTC", SettingValues::normalizeTimeZone),
    TRANSACTION_ISOLATION("transaction_isolation", "read committed", SettingValues::normalizeIsolation),
    TRANSACTION_READ_ONLY("transaction_read_only", "off", SettingValues::normalizeBoolean),

    // Drivers and pg_dump set these; no value that is accepted changes a result.
    CHECK_FUNCTION_BODIES("check_function_bodies", "on", SettingValues::normalizeBoolean),
    EXTRA_FLOAT_DIGITS("extra_float_digits", "1", SettingValues::normalizeFloatDigits),
    LOCK_TIMEOUT("lock_timeout", "0", SettingValues::normalizeDuration),
    ROW_SECURITY("row_security", "on", SettingValues::normalizeBoolean),
    SYNCHRONOUS_COMMIT("synchronous_commit", "on", SettingValues::normalizeSynchronousCommit),
    XML_OPTION("xmloption", "content", SettingValues.allowChoices("content", "document")),

    // These have one possible value.
    BYTEA_OUTPUT("bytea_output", "hex"),
    DEFAULT_TABLE_ACCESS_METHOD("default_table_access_method", "column_blocks"),
    IN_HOT_STANDBY("in_hot_standby", "off"),
    INTEGER_DATETIMES("integer_datetimes", "on"),
    INTERVAL_STYLE("IntervalStyle", "postgres"),
    JIT("jit", "off"),
    MAX_IDENTIFIER_LENGTH("max_identifier_length", Integer.toString(SqlLimits.MAX_IDENTIFIER_BYTES)),
    PASSWORD_ENCRYPTION("password_encryption", "scram-sha-256"),
    SERVER_ENCODING("server_encoding", "UTF8"),
    SERVER_VERSION("server_version", "15.0"),
    SERVER_VERSION_NUM("server_version_num", "150000"),
    STANDARD_CONFORMING_STRINGS("standard_conforming_strings", "on");

    /** The settings whose values the client receives at startup and after each change. */
    static final ImmutableSet<Setting> REPORTED = ImmutableSet.of(
            APPLICATION_NAME,
            CLIENT_ENCODING,
            DATE_STYLE,
            DEFAULT_TRANSACTION_READ_ONLY,
            IN_HOT_STANDBY,
            INTEGER_DATETIMES,
            INTERVAL_STYLE,
            SERVER_ENCODING,
            SERVER_VERSION,
            STANDARD_CONFORMING_STRINGS,
            TIME_ZONE);

    private final String sqlName;
    private final String defaultValue;
    private final UnaryOperator<String> normalizer;

    Setting(String sqlName, String defaultValue, UnaryOperator<String> normalizer) {
        this.sqlName = sqlName;
        this.defaultValue = defaultValue;
        this.normalizer = normalizer;
    }

    Setting(String sqlName, String onlyValue) {
        this(sqlName, onlyValue, SettingValues.allowChoices(onlyValue));
    }

    static Setting getByName(String name) {
        return Arrays.stream(values())
                .filter(setting -> Ascii.equalsIgnoreCase(setting.sqlName, name))
                .findFirst()
                .orElseThrow(() -> new ArimadbException(
                        ErrorCode.UNDEFINED_OBJECT,
                        "unrecognized configuration parameter " + TextValues.quoteForMessage(name)));
    }

    String getSqlName() {
        return sqlName;
    }

    String getDefaultValue() {
        return defaultValue;
    }

    String normalizeValue(String value) {
        try {
            return normalizer.apply(value);
        } catch (ArimadbException e) {
            boolean isUnsupported = e.getCode() == ErrorCode.FEATURE_NOT_SUPPORTED;
            throw new ArimadbException(
                    isUnsupported ? e.getCode() : ErrorCode.INVALID_PARAMETER_VALUE,
                    "%s value %s for parameter \"%s\": %s"
                            .formatted(
                                    isUnsupported ? "unsupported" : "invalid",
                                    TextValues.quoteForMessage(value),
                                    sqlName,
                                    e.getMessage()),
                    e);
        }
    }
}
