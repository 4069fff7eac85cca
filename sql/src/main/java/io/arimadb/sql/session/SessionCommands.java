package io.arimadb.sql.session;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.type.PgType;
import io.arimadb.sql.command.Plan;
import io.arimadb.sql.command.Result;
import io.arimadb.sql.query.ResultColumn;
import io.arimadb.sql.query.RowCursor;
import io.arimadb.sql.statement.Statement;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans the statements that control transactions, settings, prepared statements and cursors. */
record SessionCommands(Session session, Settings settings) {
    Plan planCommand(Statement.SessionStatement statement, List<PgType> declaredTypes) {
        return switch (statement) {
            case Statement.NoOperation command -> Plan.ofCommand(command::commandTag);
            case Statement.Begin begin -> planAction("BEGIN", () -> beginBlock(begin));
            case Statement.EndTransaction end ->
                Plan.ofCommand(() -> session.endBlock(end.commit()) ? "COMMIT" : "ROLLBACK");
            case Statement.SetSetting set ->
                planAction(set.value() == null ? "RESET" : "SET", () -> session.applySetting(set));
            case Statement.SetModes set -> planAction("SET", () -> set.modes().forEach(session::applySetting));
            case Statement.AddSavepoint savepoint ->
                planAction("SAVEPOINT", () -> session.addSavepoint(savepoint.name()));
            case Statement.ReleaseSavepoint savepoint ->
                planAction("RELEASE", () -> session.releaseSavepoint(savepoint.name()));
            case Statement.RollBackToSavepoint savepoint ->
                planAction("ROLLBACK", () -> session.rollBackToSavepoint(savepoint.name()));
            case Statement.ResetAll _ -> planAction("RESET", settings::resetAll);
            case Statement.DiscardTemporary _ -> planAction("DISCARD TEMP", session::dropTemporaryTables);
            case Statement.DiscardAll _ -> planAction("DISCARD ALL", this::discardAll);
            case Statement.Show show -> show.name() == null ? planShowAll() : planShow(Setting.getByName(show.name()));
            case Statement.Deallocate deallocate ->
                planRemoval("DEALLOCATE", session.getPreparedStatements(), deallocate.name());
            case Statement.CloseCursor close -> planRemoval("CLOSE CURSOR", session.getPortals(), close.name());
            case Statement.DeclareCursor declare -> planDeclare(declare, declaredTypes);
            case Statement.Fetch fetch -> planFetch(fetch);
        };
    }

    private static Plan planAction(String commandTag, Runnable action) {
        return Plan.ofCommand(() -> {
            action.run();
            return commandTag;
        });
    }

    private static Plan planRemoval(String command, NamedObjects<?> objects, @Nullable String name) {
        return planAction(name == null ? command + " ALL" : command, () -> objects.removeExistingOrAll(name));
    }

    private void beginBlock(Statement.Begin begin) {
        // As in PostgreSQL, a refused mode starts no block.
        begin.modes().forEach(session::applySetting);
        session.beginBlock();
    }

    private void discardAll() {
        if (session.getStatus() != TransactionStatus.IDLE) {
            throw new ArimadbException(
                    ErrorCode.ACTIVE_SQL_TRANSACTION, "DISCARD ALL cannot run inside a transaction block");
        }
        session.getPortals().clear();
        session.dropTemporaryTables();
        session.getPreparedStatements().clear();
        settings.resetAll();
    }

    private Plan planShow(Setting setting) {
        return planTextRows(List.of(setting.getSqlName()), () -> Stream.of(List.of(settings.getValue(setting))));
    }

    private Plan planShowAll() {
        return planTextRows(
                List.of("name", "setting"),
                () -> settings.getValuesByName().entrySet().stream()
                        .map(entry -> List.of(entry.getKey(), entry.getValue())));
    }

    private static Plan planTextRows(List<String> columnNames, Supplier<Stream<List<String>>> rows) {
        List<ResultColumn> columns = columnNames.stream()
                .map(name -> new ResultColumn(name, PgType.TEXT))
                .toList();
        return new Plan(
                List.of(),
                columns,
                _ -> new Result("SHOW", new TextRows(rows.get().iterator())));
    }

    private Plan planDeclare(Statement.DeclareCursor declare, List<PgType> declaredTypes) {
        Statement.Query query = declare.query();
        PreparedStatement prepared = session.prepareStatement(query.sql(), query, declaredTypes);
        prepared.plan().signalUse().checkCursor();
        return new Plan(prepared.plan().parameterTypes(), null, parameters -> {
            if (!session.canDeclareCursor()) {
                throw new ArimadbException(
                        ErrorCode.NO_ACTIVE_SQL_TRANSACTION, "DECLARE CURSOR can only be used in transaction blocks");
            }
            Portal portal = new Portal(prepared, parameters, new BitSet());
            session.getPortals().put(declare.name(), portal, prepared.byteCount());
            portal.startStatement(); // Takes the cursor's snapshot now.
            return Result.ofTag("DECLARE CURSOR");
        });
    }

    private Plan planFetch(Statement.Fetch fetch) {
        List<ResultColumn> columns =
                session.getPortals().get(fetch.cursorName()).getColumns();
        return new Plan(List.of(), columns, _ -> {
            Portal portal = session.getPortals().get(fetch.cursorName());
            if (!(portal.getStatement() instanceof Statement.Query) || !Objects.equals(columns, portal.getColumns())) {
                throw new ArimadbException(
                        ErrorCode.FEATURE_NOT_SUPPORTED,
                        "cursor \"%s\" is not a query with the columns for which FETCH was prepared"
                                .formatted(fetch.cursorName()));
            }
            return new Result("FETCH", portal.fetchResult(fetch.rowCount()).rows());
        });
    }

    private static final class TextRows implements RowCursor {
        private final Iterator<List<String>> rows;
        private List<String> currentRow = List.of();

        TextRows(Iterator<List<String>> rows) {
            this.rows = rows;
        }

        @Override
        public boolean next() {
            boolean hasRow = rows.hasNext();
            currentRow = hasRow ? rows.next() : List.of();
            return hasRow;
        }

        @Override
        public Object getValue(int columnIndex) {
            return currentRow.get(columnIndex);
        }

        @Override
        public void close() {}
    }
}
