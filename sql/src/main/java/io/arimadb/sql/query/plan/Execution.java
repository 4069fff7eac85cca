package io.arimadb.sql.query.plan;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.fragment.PipelineRun;
import io.arimadb.expression.bound.BoundExpression;
import io.arimadb.expression.bound.Expressions;
import io.arimadb.expression.bound.Value;
import io.arimadb.expression.type.Casts;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import io.arimadb.sql.pgcatalog.base.BaseViews;
import io.arimadb.sql.query.RowCursor;
import io.arimadb.sql.query.duckdb.Database;
import io.arimadb.sql.query.duckdb.DuckDbValues;
import io.arimadb.sql.query.duckdb.ScanSource;
import io.arimadb.sql.query.relation.StatementScope;
import io.arimadb.sql.query.translate.Literals;
import io.arimadb.sql.query.translate.TimeTexts;
import io.arimadb.storage.RowBatch;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The state of one execution of a statement. It opens each source at most once, so side effects happen once. */
final class Execution implements AutoCloseable {
    private final Database database;
    private final StatementScope scope;
    private final Map<String, Source> sources;
    private final List<Value> parameters;
    private final Map<String, ScanSource> openSources = new HashMap<>();
    private final IdentityHashMap<Source, PgType> timeTypesBySource = new IdentityHashMap<>();
    private final IdentityHashMap<FragmentSource, Optional<PipelineRun>> runsBySource = new IdentityHashMap<>();
    private final IdentityHashMap<FragmentSource, ArimadbException> failuresBySource = new IdentityHashMap<>();
    private final List<Runnable> cleanups = new ArrayList<>();
    private final Map<String, ScanSource> baseViews = new ConcurrentHashMap<>();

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

    /** Returns the one run of {@code source} in this execution; see {@link FragmentSource#startRun}. */
    Optional<PipelineRun> startPipeline(FragmentSource source) {
        // The run's broadcasts can start other pipelines, which computeIfAbsent forbids.
        if (!runsBySource.containsKey(source)) {
            runsBySource.put(source, callFragment(source, () -> source.startRun(this)));
        }
        return requireNonNull(runsBySource.get(source));
    }

    /** Returns the result of {@code step}, a part of the run of {@code source}, and keeps its failure for {@link #findFailure}. */
    <T> T callFragment(FragmentSource source, Supplier<T> step) {
        try {
            return step.get();
        } catch (ArimadbException e) {
            failuresBySource.put(source, e);
            throw e;
        }
    }

    Optional<ArimadbException> findFailure(FragmentSource source) {
        return Optional.ofNullable(failuresBySource.get(source));
    }

    /** Releases the run of {@code source}, if it has started. */
    void closePipeline(FragmentSource source) {
        runsBySource.getOrDefault(source, Optional.empty()).ifPresent(PipelineRun::close);
    }

    /** Returns a reservation of no bytes, which ends with this execution. */
    MemoryBudget.Reservation openReservation(String purpose) {
        MemoryBudget.Reservation reservation = scope.getCoordinator()
                .getMemoryBudget()
                .openReservation(scope.getContext().getUserIdentity(), purpose);
        addCleanup(reservation::close);
        return reservation;
    }

    void addCleanup(Runnable cleanup) {
        cleanups.add(cleanup);
    }

    /** Returns {@code rows} as a cursor that also closes this execution. */
    RowCursor attachTo(RowCursor rows) {
        return new RowCursor() {
            @Override
            public boolean next() {
                return rows.next();
            }

            @Override
            public @Nullable Object getValue(int columnIndex) {
                return rows.getValue(columnIndex);
            }

            @Override
            public Optional<Iterator<RowBatch>> findBatches() {
                return rows.findBatches();
            }

            @Override
            public void close() {
                try (var _ = Execution.this) {
                    rows.close();
                }
            }
        };
    }

    /** Releases what its fragments hold, here and on the workers. */
    @Override
    public void close() {
        cleanups.forEach(Runnable::run);
    }

    /** Returns {@code expression} with the value of each parameter as a constant. */
    BoundExpression bindParameters(BoundExpression expression) {
        return Expressions.replaceLeaves(
                expression,
                leaf -> leaf instanceof BoundExpression.Parameter(String name, SqlType type)
                        ? new BoundExpression.Constant(
                                getNamedParameter(name).castTo(type.pgType(), getTimeZone()), type)
                        : leaf);
    }

    void addTimeType(Source source, PgType type) {
        timeTypesBySource.put(source, type);
        scope.addTimeType(type);
    }

    RowCursor executeSql(String sql, Optional<String> guardedSql) {
        return database.executeQuery(sql, guardedSql, this::formatParameter, this::getScanSource, getTimeZone());
    }

    ScanSource getScanSource(String name) {
        return sources.containsKey(name)
                ? requireNonNull(openSources.get(name))
                : baseViews.computeIfAbsent(
                        name, _ -> BaseViews.getBaseView(name).toScanSource(scope, Map.of(), Map.of()));
    }

    /** Returns the names of the common type of the integer times, and of that of the other times. */
    private String formatTimeTypes(int sourceMask) {
        Set<PgType> types = sources.entrySet().stream()
                .filter(source -> (TimeTexts.getSourceBit(source.getKey()) & sourceMask) != 0)
                .flatMap(source -> Stream.ofNullable(timeTypesBySource.get(source.getValue())))
                .collect(toSet());
        Set<PgType> integerTypes = Sets.filter(types, type -> Casts.isImplicit(type, PgType.INT8));
        return Stream.concat(
                        integerTypes.stream().limit(1).map(_ -> PgType.INT8),
                        Casts.findCommonType(Sets.difference(types, integerTypes)).stream())
                .map(PgType::name)
                .collect(joining(","));
    }

    private Value getNamedParameter(String name) {
        return switch (name) {
            case Literals.STATEMENT_TIME_PARAMETER -> new Value(PgType.TIMESTAMPTZ, scope.getStartTime());
            case Literals.TRANSACTION_TIME_PARAMETER ->
                new Value(PgType.TIMESTAMPTZ, scope.getContext().getTransactionStartTime());
            case String _
            when name.startsWith(TimeTexts.TYPE_NAMES_PREFIX) ->
                new Value(
                        PgType.TEXT,
                        formatTimeTypes(Integer.parseInt(name.substring(TimeTexts.TYPE_NAMES_PREFIX.length()))));
            default -> getParameter(Integer.parseInt(name.substring(Literals.PARAMETER_PREFIX.length())));
        };
    }

    private @Nullable String formatParameter(String name) {
        Value value = getNamedParameter(name);
        Object object = value.object();
        return object == null ? null : DuckDbValues.formatValue(object, value.type());
    }
}
