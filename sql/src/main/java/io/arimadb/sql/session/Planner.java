package io.arimadb.sql.session;

import com.google.common.collect.Maps;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.type.PgType;
import io.arimadb.sql.command.AlterCommands;
import io.arimadb.sql.command.BackupCommands;
import io.arimadb.sql.command.CopyCommands;
import io.arimadb.sql.command.DeleteCommand;
import io.arimadb.sql.command.ExplainCommand;
import io.arimadb.sql.command.InsertCommands;
import io.arimadb.sql.command.Plan;
import io.arimadb.sql.command.Result;
import io.arimadb.sql.command.TableCommands;
import io.arimadb.sql.command.UpdateCommand;
import io.arimadb.sql.command.UpsertCommand;
import io.arimadb.sql.command.UserCommands;
import io.arimadb.sql.command.ViewCommands;
import io.arimadb.sql.protocol.ClientChannel;
import io.arimadb.sql.query.PreparedQuery;
import io.arimadb.sql.query.QueryEngine;
import io.arimadb.sql.statement.Statement;
import io.arimadb.sql.statement.TableNameMapper;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Chooses the command that runs each kind of statement. */
record Planner(Backend backend, Session session, Settings settings, ClientChannel channel) {
    Plan planStatement(Statement statement, List<PgType> declaredTypes) {
        QueryEngine engine = backend.engine();
        TableCommands tables = new TableCommands(engine, session);
        InsertCommands inserts = new InsertCommands(engine, session);
        CopyCommands copies = new CopyCommands(engine, session, channel, backend.copyExecutor(), backend.budget());
        return switch (statement) {
            case Statement.Refused refused -> throw refused.error();
            case Statement.Query query -> planQuery(query, declaredTypes);
            case Statement.Explain explain -> new ExplainCommand(engine, session).planExplain(explain, declaredTypes);
            case Statement.Unqualified unqualified -> planUnqualified(unqualified, declaredTypes);
            case Statement.SessionStatement command ->
                new SessionCommands(session, settings).planCommand(command, declaredTypes);
            case Statement.CreateTable create -> Plan.ofCommand(() -> tables.createTable(create));
            case Statement.CreateTableAs create -> tables.planCreateTableAs(create, declaredTypes);
            case Statement.CreateTemporary create -> throw new IllegalArgumentException(create + " has a schema");
            case Statement.RenameTable rename ->
                Plan.ofCommand(() -> new AlterCommands(engine, session).renameTable(rename));
            case Statement.AddColumns add -> Plan.ofCommand(() -> new AlterCommands(engine, session).addColumns(add));
            case Statement.CreateView create ->
                Plan.ofCommand(() -> new ViewCommands(engine, session).createView(create));
            case Statement.DropViews drop -> Plan.ofCommand(() -> new ViewCommands(engine, session).dropViews(drop));
            case Statement.CreateIndex create -> Plan.ofCommand(() -> tables.ignoreIndex(create));
            case Statement.Maintenance maintenance -> Plan.ofCommand(() -> tables.ignoreMaintenance(maintenance));
            case Statement.DropTables drop -> Plan.ofCommand(() -> tables.dropTables(drop));
            case Statement.Truncate truncate -> Plan.ofCommand(() -> tables.truncateTables(truncate));
            case Statement.InsertValues insert -> inserts.planInsertValues(insert, declaredTypes);
            case Statement.InsertQuery insert -> inserts.planInsertQuery(insert, declaredTypes);
            case Statement.Delete delete -> new DeleteCommand(engine, session).planDelete(delete, declaredTypes);
            case Statement.Update update -> new UpdateCommand(engine, session).planUpdate(update, declaredTypes);
            case Statement.Upsert upsert -> new UpsertCommand(engine, session, upsert).planUpsert(declaredTypes);
            case Statement.CopyIn copy -> Plan.ofCommand(() -> copies.copyIn(copy));
            case Statement.CopyTableOut copy -> Plan.ofCommand(() -> copies.copyTableOut(copy));
            case Statement.CopyQueryOut copy -> Plan.ofCommand(() -> copies.copyQueryOut(copy));
            case Statement.ChangeGrants change -> Plan.ofCommand(() -> tables.changeGrants(change));
            case Statement.Backup backup ->
                Plan.ofCommand(() -> createBackupCommands().sendBackup(backup));
            case Statement.Restore restore ->
                Plan.ofCommand(() -> createBackupCommands().receiveBackup(restore));
            case Statement.UserStatement change -> Plan.ofCommand(() -> changeUser(change));
        };
    }

    /** The search path and the temporary tables can change between the executions of a prepared statement. */
    private Plan planUnqualified(Statement.Unqualified statement, List<PgType> declaredTypes) {
        if (statement.command() instanceof Statement.CreateTemporary create) {
            return planCreateTemporary(statement.tableNames().getFirst(), create, declaredTypes);
        }
        Statement planned = resolveNames(statement);
        Plan plan = planStatement(planned, declaredTypes);
        return new Plan(plan.parameterTypes(), plan.columns(), parameters -> {
            statement.tableNames().forEach(session::checkUnqualifiedName);
            Statement current = resolveNames(statement);
            return (current.equals(planned) ? plan : planStatement(current, plan.parameterTypes()))
                    .action()
                    .apply(parameters);
        });
    }

    /** In the statement's own query, {@code name} keeps the meaning that it had before the table was created. */
    private Plan planCreateTemporary(String name, Statement.CreateTemporary create, List<PgType> declaredTypes) {
        Plan plan = planStatement(
                new TableNameMapper(session::reserveTemporaryName, Set.of()).mapCreatedTable(create.creation()),
                declaredTypes);
        return new Plan(
                plan.parameterTypes(),
                plan.columns(),
                parameters -> session.runWithBoundName(name, () -> plan.action().apply(parameters)));
    }

    private Statement resolveNames(Statement.Unqualified statement) {
        Map<String, String> resolvedNames = Maps.toMap(statement.tableNames(), session::resolveTableName);
        return resolvedNames.keySet().containsAll(resolvedNames.values())
                ? statement.command()
                : new TableNameMapper(name -> resolvedNames.getOrDefault(name, name), statement.qualifiedNames())
                        .mapExistingTables(statement.command());
    }

    private Plan planQuery(Statement.Query statement, List<PgType> declaredTypes) {
        PreparedQuery query = backend.engine().prepare(statement.sql(), declaredTypes, session);
        return new Plan(
                query.getParameterTypes(),
                query.getColumns(),
                parameters -> new Result("SELECT", query.execute(parameters, session)),
                parameters -> query.bindParameters(parameters, session),
                query.getSignalUse());
    }

    private String changeUser(Statement.UserStatement statement) {
        checkOutsideBlock("CREATE, ALTER and DROP USER");
        return new UserCommands(backend.catalog(), session).changeUser(statement);
    }

    private BackupCommands createBackupCommands() {
        checkOutsideBlock("BACKUP and RESTORE");
        return new BackupCommands(backend.catalog(), backend.tables(), session.getUserIdentity(), channel);
    }

    private void checkOutsideBlock(String commandNames) {
        if (session.getStatus() != TransactionStatus.IDLE) {
            throw new ArimadbException(
                    ErrorCode.ACTIVE_SQL_TRANSACTION,
                    commandNames + " cannot run inside a transaction block; enable autocommit");
        }
    }
}
