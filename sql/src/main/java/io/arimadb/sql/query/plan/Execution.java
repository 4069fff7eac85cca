package io.arimadb.sql.query.plan;

import static java.util.Objects.requireNonNull;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.sql.pgcatalog.base.BaseViews;
import io.arimadb.sql.query.RowCursor;
import io.arimadb.sql.query.duckdb.Database;
import io.arimadb.sql.query.duckdb.DuckDbValues;
import io.arimadb.sql.query.duckdb.ScanSource;
import io.arimadb.sql.query.relation.StatementScope;
import io.arimadb.sql.query.translate.Literals;
import io.arimadb.sql.type.PgType;
import java.time.ZoneId;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The state of one execution of a statement. It opens each source at most once, so side effects happen once. */
final class Execution {
    private final Database database;
    private final StatementScope scope;
    private final Map<String, Source> sources;
    private final List<Value> parameters;
    private final Map<String, ScanSource> openSources = new HashMap<>();
    private final Set<PgType> timeTypes = EnumSet.noneOf(PgType.class);

    Execution(Database database, StatementScope scope, Map<String, Source> sources, List<Value> parameters) {
        this.database = database;
        this.scope = scope;
        this.sources = sources;
        this.parameters = parameters;
    }

    StatementScope getScope() {
        return scope;
    }

    ZoneId getTimeZone() {
        return scope.getContext().getTimeZone();
    }

    Value getParameter(int number) {
        if (number > parameters.size()) {
            throw new ArimadbException(ErrorCode.UNDEFINED_PARAMETER, "parameter $" + number + " has no value");
        }
        return parameters.get(number - 1);
    }

    /** Opens the sources in the order of their registration, in which arguments precede the calls that use them. */
    void openSources() {
        sources.forEach((name, source) -> openSources.put(name, source.open(this)));
    }

    /** Records the type of a function's time columns that were prepared as text. */
    void addTimeType(PgType type) {
        timeTypes.add(type == PgType.INT2 || type == PgType.INT4 ? PgType.INT8 : type);
    }

    /** Returns the type of all such columns of the open sources, or TEXT if they have none in common. */
    PgType getTimeType() {
        return timeTypes.size() == 1 ? timeTypes.iterator().next() : PgType.TEXT;
    }

    RowCursor executeSql(String sql, Optional<String> guardedSql) {
        return database.executeQuery(sql, guardedSql, this::formatParameter, this::getScanSource, getTimeZone());
    }

    ScanSource getScanSource(String name) {
        return sources.containsKey(name)
                ? requireNonNull(openSources.get(name))
                : BaseViews.getBaseView(name).toScanSource(scope, Map.of(), Map.of());
    }

    private @Nullable String formatParameter(String name) {
        Value value = switch (name) {
            case Literals.STATEMENT_TIME_PARAMETER -> new Value(PgType.TIMESTAMPTZ, scope.getStartTime());
            case Literals.TRANSACTION_TIME_PARAMETER ->
                new Value(PgType.TIMESTAMPTZ, scope.getContext().getTransactionStartTime());
            default -> getParameter(Integer.parseInt(name.substring(Literals.PARAMETER_PREFIX.length())));
        };
        Object object = value.object();
        return object == null ? null : DuckDbValues.formatValue(object, value.type());
    }
}
