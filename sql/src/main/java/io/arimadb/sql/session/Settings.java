package io.arimadb.sql.session;

import io.arimadb.expression.type.TimeZones;
import io.arimadb.sql.protocol.Severity;
import java.time.Duration;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The run-time parameters of one session. As in PostgreSQL, a rollback undoes a SET. */
public final class Settings {
    private final Map<Setting, String> startupValues = new EnumMap<>(Setting.class);
    private final Map<Setting, String> committedValues;
    private final Map<Setting, String> uncommittedValues = new EnumMap<>(Setting.class);

    /** The latest SET or SET LOCAL of the current transaction. */
    private final Map<Setting, String> transactionValues = new EnumMap<>(Setting.class);

    private final Map<Setting, String> reportedValues = new EnumMap<>(Setting.class);

    /** Applies the parameters of the startup message, to which RESET returns. */
    public Settings(Map<String, String> startupParameters) {
        startupParameters.forEach((name, value) -> {
            Setting setting = Setting.getByName(name);
            startupValues.put(setting, setting.normalizeValue(value));
        });
        committedValues = new EnumMap<>(startupValues);
    }

    String getValue(Setting setting) {
        String sessionValue = switch (setting) {
            // A new default applies from the next transaction.
            case TRANSACTION_READ_ONLY ->
                committedValues.getOrDefault(Setting.DEFAULT_TRANSACTION_READ_ONLY, setting.getDefaultValue());
            case TRANSACTION_ISOLATION ->
                committedValues.getOrDefault(Setting.DEFAULT_TRANSACTION_ISOLATION, setting.getDefaultValue());
            default -> committedValues.getOrDefault(setting, setting.getDefaultValue());
        };
        return transactionValues.getOrDefault(setting, sessionValue);
    }

    /** Sets a value, or resets it if {@code value} is null. A {@code local} one ends with the transaction. */
    void setValue(Setting setting, @Nullable String value, boolean local) {
        String normalized = value == null
                ? startupValues.getOrDefault(setting, setting.getDefaultValue())
                : setting.normalizeValue(value);
        transactionValues.put(setting, normalized);
        if (!local) {
            uncommittedValues.put(setting, normalized);
        }
    }

    void resetAll() {
        Arrays.stream(Setting.values())
                .filter(setting -> setting != Setting.TRANSACTION_READ_ONLY && setting != Setting.TRANSACTION_ISOLATION)
                .forEach(setting -> setValue(setting, null, false));
    }

    /** Returns an action that undoes the changes that this transaction makes from now on. */
    Runnable createRestoreAction() {
        Map<Setting, String> savedUncommitted = Map.copyOf(uncommittedValues);
        Map<Setting, String> savedTransaction = Map.copyOf(transactionValues);
        return () -> {
            endTransaction(false);
            uncommittedValues.putAll(savedUncommitted);
            transactionValues.putAll(savedTransaction);
        };
    }

    void endTransaction(boolean isCommitted) {
        if (isCommitted) {
            committedValues.putAll(uncommittedValues);
        }
        uncommittedValues.clear();
        transactionValues.clear();
    }

    Map<String, String> getValuesByName() {
        Map<String, String> values = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        for (Setting setting : Setting.values()) {
            values.put(setting.getSqlName(), getValue(setting));
        }
        return values;
    }

    ZoneId getTimeZone() {
        return TimeZones.findTimeZone(getValue(Setting.TIME_ZONE)).orElseThrow();
    }

    boolean isRepeatableRead() {
        return getValue(Setting.TRANSACTION_ISOLATION).equals("repeatable read");
    }

    boolean isPublicSchemaSearched() {
        return SettingValues.parseSearchPath(getValue(Setting.SEARCH_PATH)).contains("public");
    }

    boolean isReadOnly() {
        return getValue(Setting.TRANSACTION_READ_ONLY).equals("on");
    }

    /** Returns zero if there is no timeout. */
    public Duration getStatementTimeout() {
        return SettingValues.parseDuration(getValue(Setting.STATEMENT_TIMEOUT));
    }

    /** Returns zero if there is no timeout. */
    public Duration getIdleTransactionTimeout() {
        return SettingValues.parseDuration(getValue(Setting.IDLE_IN_TRANSACTION_SESSION_TIMEOUT));
    }

    public String getApplicationName() {
        return getValue(Setting.APPLICATION_NAME);
    }

    Severity getMinimumSeverity() {
        return switch (getValue(Setting.CLIENT_MIN_MESSAGES)) {
            case "error" -> Severity.ERROR;
            case "warning" -> Severity.WARNING;
            default -> Severity.NOTICE;
        };
    }

    /** Passes the name and value of each reported setting that changed since the previous call. */
    public void reportChanges(BiConsumer<String, String> listener) {
        for (Setting setting : Setting.REPORTED) {
            String value = getValue(setting);
            if (!value.equals(reportedValues.put(setting, value))) {
                listener.accept(setting.getSqlName(), value);
            }
        }
    }
}
