package io.arimadb.sql.query.relation;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.Coordinator;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.fit.FitRow;
import io.arimadb.coordinator.fit.FitService;
import io.arimadb.coordinator.option.SearchOptions;
import io.arimadb.coordinator.table.ReadView;
import io.arimadb.coordinator.table.Transaction;
import io.arimadb.expression.SqlLimits;
import io.arimadb.expression.type.PgType;
import io.arimadb.sql.query.QueryContext;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What one execution of a statement can read: the cluster, its session, and one snapshot of all tables. */
public final class StatementScope implements AutoCloseable {
    /** A row of a few numbers, with the arrays and messages that compute it and carry it from the leader. */
    private static final long PEAK_BYTES_PER_ROW = 400;

    private static final long RETAINED_BYTES_PER_ROW = 80;

    private final Coordinator coordinator;
    private final QueryContext context;
    private final Instant startTime = Instant.now();
    private final List<MemoryBudget.Reservation> reservations = new ArrayList<>();
    private final Set<PgType> timeTypes = EnumSet.noneOf(PgType.class);
    private final Map<Long, ReadView> laterViewsBySearchId = new HashMap<>();
    private final Map<String, Long> fitIdsByModelName = new HashMap<>();
    private @Nullable ReadView tables;
    private boolean pinsAllTables;

    public StatementScope(Coordinator coordinator, QueryContext context) {
        this.coordinator = coordinator;
        this.context = context;
    }

    public Coordinator getCoordinator() {
        return coordinator;
    }

    /** Returns the service whose analyses read {@link #getTables}, or {@link #getTablesForFit} if they have a fit. */
    public FitService getFits() {
        return coordinator
                .getFits()
                .withTables(
                        tableName -> pinCommittedTable(getTables(), tableName),
                        fit -> pinTable(
                                getTablesForFit(fit), fit.request().series().tableName()));
    }

    /** As {@link #getFits} for the fits of the search of {@code fit}. It has pinned their tables, so any thread may use it. */
    public FitService getPinnedFits(FitRow fit) {
        TableSnapshot source = pinTable(getTablesForFit(fit), fit.request().tableName());
        Optional<TableSnapshot> regressors = fit.request()
                .options()
                .findValue(SearchOptions.REGRESSOR_TABLE)
                .map(name -> pinCommittedTable(getTables(), name));
        return coordinator.getFits().withTables(_ -> regressors.orElseThrow(), _ -> source);
    }

    /** Returns the fit that has {@code modelName} at the first such call, so that a concurrent move does not split the statement. */
    public long getNamedFitId(String modelName) {
        return fitIdsByModelName.computeIfAbsent(
                modelName,
                _ -> coordinator
                        .getCatalog()
                        .read(state -> Optional.ofNullable(
                                state.getModelNames().entriesByName().get(modelName)))
                        .getModelNames()
                        .getEntry(modelName)
                        .getFitId());
    }

    /** Throws if the session's transaction has changed a table whose committed rows {@code functionName} reads. */
    void checkCommitted(String functionName, String tableName) {
        if (getTransaction().hasWritten(tableName)) {
            throw new ArimadbException(
                    ErrorCode.ACTIVE_SQL_TRANSACTION,
                    "this transaction has changed table \"%s\", but %s reads only committed rows; COMMIT first"
                            .formatted(tableName, functionName));
        }
    }

    /** Returns the snapshot of a table that workers will read for a function, unless the session's transaction has changed it. */
    public TableSnapshot pinCommittedTable(ReadView view, String tableName) {
        checkCommitted("the function", tableName);
        return pinTable(view, tableName);
    }

    private static TableSnapshot pinTable(ReadView view, String tableName) {
        // This confirms and pins the table.
        var _ = view.getTable(tableName);
        return view.findUnconfirmedTable(tableName).orElseThrow();
    }

    public QueryContext getContext() {
        return context;
    }

    public Instant getStartTime() {
        return startTime;
    }

    /** Returns the statement's snapshot, which is taken at the first call. */
    public ReadView getTables() {
        if (tables == null) {
            tables = context.getTransaction().openView();
            pinRequestedTables();
        }
        return tables;
    }

    /**
     * Returns the statement's snapshot, unless {@code fit} has read a later version of its table, or a later table. The result is
     * then a snapshot that includes that version, and the same one in each call.
     */
    public ReadView getTablesForFit(FitRow fit) {
        String tableName = fit.request().series().tableName();
        long fittedTableId = coordinator
                .getCatalog()
                .getLocalState()
                .getSearch(fit.searchId())
                .definition()
                .getTableId();
        boolean precedesFit = getTables()
                .findUnconfirmedTable(tableName)
                // Table ids increase in commit order.
                .map(table -> table.id() != TableSnapshot.UNCOMMITTED_ID
                        && (table.id() < fittedTableId
                                || (table.id() == fittedTableId && table.version() < fit.snapshotVersion())))
                .orElse(getTables().getLastTableId() < fittedTableId);
        if (!precedesFit) {
            return getTables();
        }
        ReadView laterView = laterViewsBySearchId.computeIfAbsent(fit.searchId(), _ -> openCommittedView());
        if (pinsAllTables) {
            laterView.pinAllTables();
        }
        return laterView;
    }

    /** Opens a view of the rows that are committed now, even if the session's transaction holds an earlier snapshot. */
    private ReadView openCommittedView() {
        try (Transaction reader = coordinator.getTables().begin(context.getUserIdentity())) {
            return reader.openView();
        }
    }

    /** Makes the snapshot, whenever it is taken, and the later snapshots of fits keep the blocks of all tables. */
    public void pinAllTables() {
        pinsAllTables = true;
        pinRequestedTables();
    }

    private void pinRequestedTables() {
        if (pinsAllTables && tables != null) {
            tables.pinAllTables();
        }
    }

    /**
     * Throws if the user has been dropped. Call it after reading the catalog and before returning what was read: the
     * local state then includes the state that was read.
     */
    public void checkUserExists() {
        coordinator.getCatalog().getLocalState().checkUserExists(context.getUserIdentity());
    }

    /** Records the type of a function's time columns that were prepared as text. */
    public void addTimeType(PgType type) {
        timeTypes.add(type);
    }

    public Set<PgType> getTimeTypes() {
        return Set.copyOf(timeTypes);
    }

    public Transaction getTransaction() {
        return context.getTransaction();
    }

    /**
     * Waits for the memory of {@code rowCount} rows of a few numbers each, and runs {@code computation}. The rows stay
     * reserved until the statement ends.
     */
    public <T> T computeRows(String purpose, int rowCount, Supplier<T> computation) {
        MemoryBudget.Reservation reservation = coordinator
                .getMemoryBudget()
                .reserveBytes(
                        context.getUserIdentity(), purpose, rowCount * PEAK_BYTES_PER_ROW, SqlLimits.MEMORY_TIMEOUT);
        reservations.add(reservation);
        T result = computation.get();
        reservation.shrinkTo(rowCount * RETAINED_BYTES_PER_ROW);
        return result;
    }

    /** Waits for {@code byteCount}, and keeps it reserved until the statement ends. */
    public void reserveBytes(String purpose, long byteCount) {
        reservations.add(coordinator
                .getMemoryBudget()
                .reserveBytes(context.getUserIdentity(), purpose, byteCount, SqlLimits.MEMORY_TIMEOUT));
    }

    /** Counts {@code byteCount} that is already allocated, until the statement ends. */
    public void chargeBytes(MemoryBudget budget, String purpose, long byteCount) {
        reservations.add(budget.chargeBytes(context.getUserIdentity(), purpose, byteCount));
    }

    @Override
    public void close() {
        reservations.forEach(MemoryBudget.Reservation::close);
        laterViewsBySearchId.values().forEach(ReadView::close);
        laterViewsBySearchId.clear();
        if (tables != null) {
            tables.close();
            tables = null;
        }
    }
}
