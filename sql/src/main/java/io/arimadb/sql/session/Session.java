package io.arimadb.sql.session;

import com.google.common.collect.Maps;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.table.ReadView;
import io.arimadb.coordinator.table.RowCursor;
import io.arimadb.coordinator.table.ScanRequest;
import io.arimadb.coordinator.table.Transaction;
import io.arimadb.expression.type.PgType;
import io.arimadb.sql.command.DeleteCommand;
import io.arimadb.sql.command.Plan;
import io.arimadb.sql.command.Result;
import io.arimadb.sql.protocol.ClientChannel;
import io.arimadb.sql.protocol.Severity;
import io.arimadb.sql.query.HeapSize;
import io.arimadb.sql.query.InputRows;
import io.arimadb.sql.query.QueryContext;
import io.arimadb.sql.query.SessionControl;
import io.arimadb.sql.statement.Statement;
import java.time.Instant;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The state of one authenticated connection, used by one thread. Transactions follow PostgreSQL:
 *
 * <pre>
 * IDLE     -- end of a Query message, or Sync --> IDLE      commits the implicit transaction
 * IDLE     -- error -->                           IDLE      aborts it
 * IDLE     -- BEGIN -->                           IN_BLOCK  keeps its earlier statements
 * IN_BLOCK -- error -->                           FAILED    aborts at once, unless there is a savepoint
 * FAILED   -- ROLLBACK TO SAVEPOINT -->           IN_BLOCK
 * any      -- COMMIT or ROLLBACK -->              IDLE      also when the commit fails
 * </pre>
 */
public final class Session implements QueryContext, AutoCloseable {
    private static final String SUCCESS_SQL_STATE = "00000";
    private static final String WARNING_SQL_STATE = "01000";

    private static final int MAX_REMOVAL_ATTEMPT_COUNT = 100;

    private final Backend backend;
    private final ClientChannel channel;
    private final UserIdentity user;
    private final Settings settings;
    private final SessionControl control;
    private final StatementMemory statementMemory;
    private final ScanAdmission scanAdmission;
    private final TemporaryTables temporaryTables;
    private final NamedObjects<StoredStatement> preparedStatements;
    private final NamedObjects<Portal> portals;
    private final Map<String, InputRows> inputRowsByName = new HashMap<>();
    private TransactionStatus status = TransactionStatus.IDLE;
    private @Nullable Transaction transaction;
    private @Nullable Savepoints savepoints;
    private @Nullable Instant transactionStartTime;
    private boolean isIsolationFixed;
    private boolean isInImplicitBlock;
    /** The savepoint that the current statement is to add, or that of the statement that failed the block. */
    private @Nullable String missingSavepointName;
    /** The last change since ReadyForQuery that no rollback undoes. */
    private @Nullable String committedChange;

    public Session(
            Backend backend, ClientChannel channel, UserIdentity user, Settings settings, SessionControl control) {
        this.backend = backend;
        this.channel = channel;
        this.user = user;
        this.settings = settings;
        this.control = control;
        scanAdmission = new ScanAdmission(backend.scanPermits(), user);
        temporaryTables = new TemporaryTables(backend, user);
        statementMemory = new StatementMemory(backend.budget(), user);
        preparedStatements = new NamedObjects<>(
                "prepared statement",
                ErrorCode.DUPLICATE_PREPARED_STATEMENT,
                ErrorCode.UNDEFINED_PREPARED_STATEMENT,
                _ -> {},
                backend.budget().openReservation(user, "keeping prepared statements"),
                this::measureBytes);
        portals = new NamedObjects<>(
                "portal",
                ErrorCode.DUPLICATE_CURSOR,
                ErrorCode.UNDEFINED_CURSOR,
                Portal::close,
                backend.budget().openReservation(user, "keeping portals"),
                this::measureBytes);
    }

    /** Returns the heap that a prepared statement or a portal keeps. The query engine accounts for the plans of its queries. */
    private long measureBytes(Object value) {
        return HeapSize.measureBytes(value, channel, settings, backend, backend.budget());
    }

    public NamedObjects<StoredStatement> getPreparedStatements() {
        return preparedStatements;
    }

    /** Returns the portals and cursors, which last until the end of the transaction. */
    public NamedObjects<Portal> getPortals() {
        return portals;
    }

    public TransactionStatus getStatus() {
        return status;
    }

    public StatementMemory getStatementMemory() {
        return statementMemory;
    }

    /** Also drops the syntax tree of the last statement, which an open transaction would otherwise keep. */
    public void releaseStatementResources() {
        committedChange = null;
        isInImplicitBlock = false;
        if (status != TransactionStatus.FAILED) {
            missingSavepointName = null;
        }
        portals.removeIf("", Portal::isCompletedCommand);
        statementMemory.close();
        scanAdmission.releasePermit();
    }

    public PreparedStatement prepareStatement(String sql, Statement statement, List<PgType> declaredTypes) {
        return new PreparedStatement(
                statement,
                planStatement(statement, declaredTypes),
                sql.length(),
                PreparedStatement.formatDisplayText(sql, List.of(statement)));
    }

    public Plan planStatement(Statement statement, List<PgType> declaredTypes) {
        startStatement(statement);
        return new Planner(backend, this, settings, channel).planStatement(statement, declaredTypes);
    }

    /** Adds the portal of a Bind message. As in PostgreSQL, a query takes its snapshot now. */
    public void bindPortal(String name, Portal portal, int byteCount) {
        startStatement(portal.getStatement());
        portals.put(name, portal, byteCount);
        transactionStartTime = getTransactionStartTime();
        if (portal.getStatement() instanceof Statement.Query) {
            fixIsolation();
        }
        portal.takeSnapshot();
    }

    /** Runs or resumes {@code portal}; the result has at most {@code maxRowCount} rows. */
    Result executePortal(Portal portal, long maxRowCount) {
        startStatement(portal.getStatement());
        // A statement that reads the catalog checks the user again, on the state that it reads.
        backend.catalog().getLocalState().checkUserExists(user);
        if (portal.getStatement().isWrite() && settings.isReadOnly()) {
            throw new ArimadbException(ErrorCode.READ_ONLY_SQL_TRANSACTION, "cannot write in a read-only transaction");
        }
        transactionStartTime = getTransactionStartTime();
        if (!(portal.getStatement() instanceof Statement.SessionStatement)
                || portal.getStatement() instanceof Statement.DeclareCursor) {
            fixIsolation();
        }
        return portal.fetchResult(maxRowCount);
    }

    /**
     * As {@link #executePortal}, for a statement that the client has sent.
     *
     * @param nextStep may wait for the client, and so is called only if the statement depends on it
     */
    public Result executeRequest(Portal portal, long maxRowCount, Supplier<NextStep> nextStep) {
        Statement statement = portal.getStatement();
        boolean isFirstChange = status == TransactionStatus.IDLE && (transaction == null || transaction.isEmpty());
        if ((statement instanceof Statement.UserStatement || statement instanceof Statement.Restore)
                && status == TransactionStatus.IDLE
                && (!isFirstChange || nextStep.get() == NextStep.STATEMENT)) {
            throw new ArimadbException(
                    ErrorCode.ACTIVE_SQL_TRANSACTION,
                    "CREATE USER, ALTER USER, DROP USER and RESTORE cannot be rolled back, and so cannot share a query string or batch with other statements; send each one separately");
        }
        return statement.isRemoval()
                        && isFirstChange
                        && !settings.isRepeatableRead()
                        && nextStep.get() == NextStep.COMMIT
                ? commitSingleRemoval(portal)
                : executePortal(portal, maxRowCount);
    }

    /** Runs and commits a removal as one step. One that reads a table can conflict, and is then run again. */
    private Result commitSingleRemoval(Portal portal) {
        for (int attempt = 1; ; attempt++) {
            try {
                return attemptSingleRemoval(portal);
            } catch (ArimadbException e) {
                if (e.getCode() != ErrorCode.SERIALIZATION_FAILURE
                        || attempt == MAX_REMOVAL_ATTEMPT_COUNT
                        || committedChange != null
                        || !portal.isCompletedCommand()) {
                    throw e;
                }
                beginTransaction().abort();
                transaction = null;
                portal.resetCommand();
            }
        }
    }

    private Result attemptSingleRemoval(Portal portal) {
        Result result = executePortal(portal, Long.MAX_VALUE);
        Blocking.checkInterrupted();
        OptionalLong rowCount = beginTransaction().commitSingleRemoval();
        transaction = null;
        endTransaction(true);
        return rowCount.isPresent() ? Result.ofTag(DeleteCommand.formatTag(rowCount.getAsLong())) : result;
    }

    /** Returns {@code error}, unless its code would claim that a statement which has committed a change did nothing. */
    public ArimadbException adjustError(ArimadbException error) {
        return committedChange != null && error.isRetryable()
                ? new ArimadbException(
                        ErrorCode.OUTCOME_UNKNOWN,
                        "%s, but the statement then failed: %s".formatted(committedChange, error.getMessage()),
                        error)
                : error;
    }

    @Override
    public void recordCommittedChange(String description) {
        committedChange = description;
    }

    private void startStatement(Statement statement) {
        if (status != TransactionStatus.FAILED) {
            missingSavepointName = statement instanceof Statement.AddSavepoint(String name) ? name : null;
        }
        if (status == TransactionStatus.FAILED
                && !(statement instanceof Statement.EndTransaction)
                && !(statement instanceof Statement.RollBackToSavepoint)
                && !statement.equals(Statement.NoOperation.EMPTY)) {
            throw new ArimadbException(
                    ErrorCode.IN_FAILED_TRANSACTION,
                    "current transaction is aborted, commands ignored until end of transaction block");
        }
    }

    /** Records that the current query string has several statements, which form one transaction. */
    public void beginImplicitBlock() {
        isInImplicitBlock = true;
    }

    /** Returns whether a cursor can outlive the statement that declares it. */
    boolean canDeclareCursor() {
        return status == TransactionStatus.IN_BLOCK || isInImplicitBlock;
    }

    void beginBlock() {
        if (status == TransactionStatus.IN_BLOCK) {
            sendReport(
                    Severity.WARNING,
                    ErrorCode.ACTIVE_SQL_TRANSACTION.getSqlState(),
                    "there is already a transaction in progress");
        }
        status = TransactionStatus.IN_BLOCK;
    }

    /** Ends the transaction and returns whether it committed; a failed block can only roll back. */
    boolean endBlock(boolean commit) {
        if (status == TransactionStatus.IDLE) {
            sendReport(
                    Severity.WARNING,
                    ErrorCode.NO_ACTIVE_SQL_TRANSACTION.getSqlState(),
                    "there is no transaction in progress");
        }
        boolean shouldCommit = commit && status != TransactionStatus.FAILED;
        String failedSavepointName = missingSavepointName;
        status = TransactionStatus.IDLE;
        endTransaction(shouldCommit);
        // A driver can hide the failure of its own savepoint, and take the tag ROLLBACK for a successful commit.
        if (commit && failedSavepointName != null) {
            throw new ArimadbException(
                    ErrorCode.SERIALIZATION_FAILURE,
                    "the transaction was rolled back, because savepoint \"%s\" could not be created"
                            .formatted(failedSavepointName));
        }
        return shouldCommit;
    }

    void addSavepoint(String name) {
        String readOnly = settings.getValue(Setting.TRANSACTION_READ_ONLY);
        getSavepoints()
                .addSavepoint(
                        name,
                        List.of(portals.createRestoreAction(), settings.createRestoreAction()),
                        () -> settings.setValue(Setting.TRANSACTION_READ_ONLY, readOnly, /* local= */ true));
        missingSavepointName = null;
    }

    void releaseSavepoint(String name) {
        getSavepoints().releaseSavepoint(name);
    }

    void rollBackToSavepoint(String name) {
        if (name.equals(missingSavepointName)) {
            // An earlier savepoint of that name would undo statements that the client takes for complete.
            throw new ArimadbException(
                    ErrorCode.UNDEFINED_SAVEPOINT,
                    "savepoint \"%s\" could not be created; roll back the transaction".formatted(name));
        }
        getSavepoints().rollBackToSavepoint(name);
        missingSavepointName = null;
        status = TransactionStatus.IN_BLOCK;
    }

    private boolean hasSavepoint() {
        return savepoints != null && !savepoints.isEmpty();
    }

    private Savepoints getSavepoints() {
        if (status == TransactionStatus.IDLE) {
            throw new ArimadbException(
                    ErrorCode.NO_ACTIVE_SQL_TRANSACTION, "savepoints can only be used in transaction blocks");
        }
        if (savepoints == null) {
            savepoints = new Savepoints(beginTransaction());
        }
        return savepoints;
    }

    void applySetting(Statement.SetSetting set) {
        boolean wasRepeatableRead = settings.isRepeatableRead();
        boolean wasReadOnly = settings.isReadOnly();
        settings.setValue(Setting.getByName(set.name()), set.value(), set.local());
        if (wasReadOnly && !settings.isReadOnly() && (isIsolationFixed || hasSavepoint())) {
            throw new ArimadbException(
                    ErrorCode.ACTIVE_SQL_TRANSACTION, "read-write mode must be set before any query or savepoint");
        }
        if (settings.isRepeatableRead() != wasRepeatableRead && (isIsolationFixed || savepoints != null)) {
            throw new ArimadbException(
                    ErrorCode.ACTIVE_SQL_TRANSACTION, "the isolation level must be set before any query or savepoint");
        }
    }

    /** In REPEATABLE READ, the first call takes the snapshot. */
    private void fixIsolation() {
        isIsolationFixed = true;
        if (settings.isRepeatableRead()) {
            beginTransaction().holdSnapshot();
        }
    }

    private Transaction beginTransaction() {
        if (transaction == null) {
            transaction = backend.tables().begin(user);
        }
        return transaction;
    }

    /** Commits unless the session is in a transaction block. */
    public void commitImplicitTransaction() {
        if (status == TransactionStatus.IDLE) {
            endTransaction(true);
        }
    }

    /** Discards the transaction, unless a savepoint can restore it. Must follow every error, including that of a commit. */
    public void failTransaction() {
        if (status == TransactionStatus.IN_BLOCK) {
            status = TransactionStatus.FAILED;
        }
        if (!hasSavepoint()) {
            endTransaction(false);
        }
    }

    private void endTransaction(boolean commit) {
        savepoints = null;
        isIsolationFixed = false;
        portals.clear();
        if (transaction != null && commit) {
            // A cancellation that has already arrived must not leave the outcome unknown.
            Blocking.checkInterrupted();
            transaction.commit();
        } else if (transaction != null) {
            transaction.abort();
        }
        transaction = null;
        transactionStartTime = null;
        settings.endTransaction(commit);
    }

    @Override
    public UserIdentity getUserIdentity() {
        return user;
    }

    @Override
    public ZoneId getTimeZone() {
        return settings.getTimeZone();
    }

    @Override
    public Instant getTransactionStartTime() {
        return transactionStartTime != null ? transactionStartTime : Instant.now();
    }

    @Override
    public Transaction getTransaction() {
        if (settings.isRepeatableRead()) {
            fixIsolation();
        }
        return beginTransaction();
    }

    @Override
    public RowCursor scanRows(ReadView view, ScanRequest request) {
        return scanAdmission.openScan(view, request);
    }

    @Override
    public boolean isRepeatableRead() {
        return settings.isRepeatableRead();
    }

    @Override
    public void checkUnqualifiedName(String relationName) {
        if (!settings.isPublicSchemaSearched() && resolveTableName(relationName).equals(relationName)) {
            throw new ArimadbException(
                    ErrorCode.UNDEFINED_TABLE,
                    "relation \"%s\" does not exist in search_path %s; all tables are in schema \"public\""
                            .formatted(relationName, settings.getValue(Setting.SEARCH_PATH)));
        }
    }

    @Override
    public String resolveTableName(String name) {
        return temporaryTables.resolveName(name, this::getTransaction);
    }

    @Override
    public String reserveTemporaryName(String name) {
        return temporaryTables.reserveName(name);
    }

    @Override
    public boolean isReservedName(String tableName) {
        return temporaryTables.isReserved(tableName);
    }

    @Override
    public boolean hasTemporarySchema() {
        return temporaryTables.hasReservedNames();
    }

    /** See {@link TemporaryTables#runWithBoundName}. */
    Result runWithBoundName(String name, Supplier<Result> statement) {
        return temporaryTables.runWithBoundName(name, this::getTransaction, statement);
    }

    void dropTemporaryTables() {
        temporaryTables.dropAll(this::getTransaction);
    }

    @Override
    public Map<String, String> getSettings() {
        return settings.getValuesByName();
    }

    @Override
    public Map<String, String> getCursorQueries() {
        return Maps.transformValues(portals.getNamedValues(), Portal::getDisplayText);
    }

    @Override
    public Map<String, InputRows> getInputRows() {
        return inputRowsByName;
    }

    @Override
    public SessionControl getSessionControl() {
        return control;
    }

    @Override
    public void sendNotice(String message) {
        sendReport(Severity.NOTICE, SUCCESS_SQL_STATE, message);
    }

    @Override
    public void sendWarning(String message) {
        sendReport(Severity.WARNING, WARNING_SQL_STATE, message);
    }

    private void sendReport(Severity severity, String sqlState, String message) {
        if (severity.compareTo(settings.getMinimumSeverity()) >= 0) {
            channel.sendReport(severity, sqlState, message);
        }
    }

    @Override
    public void close() {
        statementMemory.close();
        scanAdmission.releasePermit();
        preparedStatements.clear();
        endTransaction(false);
        temporaryTables.close();
    }
}
