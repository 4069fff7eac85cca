package io.arimadb.sql.statement;

import io.arimadb.common.ArimadbException;
import io.arimadb.coordinator.catalog.Grant;
import io.arimadb.expression.copy.CopyOptions;
import io.arimadb.storage.Column;
import io.arimadb.storage.TableSchema;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A parsed statement. An empty list of column names means all columns. */
public sealed interface Statement {
    default boolean isWrite() {
        return this instanceof WriteStatement;
    }

    /** Returns whether this removes or replaces rows, and so can conflict with a concurrent write. */
    default boolean isRemoval() {
        return this instanceof Delete
                || this instanceof Update
                || this instanceof Upsert
                || this instanceof Truncate
                || this instanceof DropTables;
    }

    /**
     * A command that names tables without a schema, and so depends on the search path and on the session's temporary tables.
     *
     * @param qualifiedNames the names that it has with a schema, which may be in {@code tableNames} too
     */
    record Unqualified(List<String> tableNames, Set<String> qualifiedNames, Statement command) implements Statement {
        @Override
        public boolean isWrite() {
            return command.isWrite();
        }

        @Override
        public boolean isRemoval() {
            return command.isRemoval();
        }
    }

    /** A statement that reads or changes only the state of its session. */
    sealed interface SessionStatement extends Statement {}

    /** A statement that a read-only transaction refuses. */
    sealed interface WriteStatement extends Statement {}

    /** A statement that creates, changes or drops a user. */
    sealed interface UserStatement extends WriteStatement {}

    /** A statement whose values are {@link Expression}s. */
    sealed interface ExpressionStatement extends WriteStatement {
        String tableName();

        /** Returns the SELECT with one column for each {@link Expression.Computed}, or null if there is none. */
        @Nullable
        String computedQuery();
    }

    /** A statement that the parser has refused. It fails when its turn in the query string comes. */
    record Refused(ArimadbException error) implements Statement {}

    /** SELECT, WITH, VALUES or TABLE, which the query engine parses. */
    record Query(String sql) implements Statement {}

    /**
     * EXPLAIN of a query, or of a statement that appends one to {@code tableName}.
     *
     * @param tableName null if {@code statement} is {@code query} itself
     */
    record Explain(
            Statement statement, Query query, @Nullable String tableName) implements Statement {}

    /** A statement that has no effect here, such as ANALYZE. */
    record NoOperation(String commandTag) implements SessionStatement {
        public static final NoOperation EMPTY = new NoOperation("");
    }

    /** BEGIN, with the settings that its modes stand for. */
    record Begin(List<SetSetting> modes) implements SessionStatement {}

    /** SET TRANSACTION or SET SESSION CHARACTERISTICS. */
    record SetModes(List<SetSetting> modes) implements SessionStatement {}

    /** SAVEPOINT. */
    record AddSavepoint(String name) implements SessionStatement {}

    /** RELEASE SAVEPOINT. */
    record ReleaseSavepoint(String name) implements SessionStatement {}

    /** ROLLBACK TO SAVEPOINT. */
    record RollBackToSavepoint(String name) implements SessionStatement {}

    /** COMMIT or ROLLBACK. */
    record EndTransaction(boolean commit) implements SessionStatement {}

    /** SET, or RESET if {@code value} is null. */
    record SetSetting(String name, @Nullable String value, boolean local) implements SessionStatement {}

    /** RESET ALL. */
    record ResetAll() implements SessionStatement {}

    /** DISCARD TEMP. */
    record DiscardTemporary() implements SessionStatement {}

    /** DISCARD ALL. */
    record DiscardAll() implements SessionStatement {}

    /** SHOW; a null name means ALL. */
    record Show(@Nullable String name) implements SessionStatement {}

    /** DEALLOCATE; a null name means ALL. */
    record Deallocate(@Nullable String name) implements SessionStatement {}

    /** DECLARE of a forward-only cursor. */
    record DeclareCursor(String name, Query query) implements SessionStatement {}

    /** FETCH FORWARD. */
    record Fetch(String cursorName, long rowCount) implements SessionStatement {}

    /** CLOSE; a null name means ALL. */
    record CloseCursor(@Nullable String name) implements SessionStatement {}

    /** CREATE TABLE; {@code notices} tell where a stored type differs from the declared one. */
    record CreateTable(String tableName, boolean ifNotExists, TableSchema schema, List<String> notices)
            implements WriteStatement {}

    /** CREATE TABLE AS. */
    record CreateTableAs(
            String tableName,
            boolean ifNotExists,
            List<String> columnNames,
            @Nullable String timeColumnName,
            Query query,
            boolean withData)
            implements WriteStatement {}

    /** CREATE TEMPORARY TABLE; {@code creation} is a {@link CreateTable} or a {@link CreateTableAs}. */
    record CreateTemporary(WriteStatement creation) implements WriteStatement {}

    /** ALTER TABLE ... RENAME TO. */
    record RenameTable(String tableName, boolean ifExists, String newName) implements WriteStatement {}

    /** ALTER TABLE with one or more ADD COLUMN; {@code notices} are as in {@link CreateTable}. */
    record AddColumns(String tableName, boolean ifExists, List<AddedColumn> columns, List<String> notices)
            implements WriteStatement {}

    /** One ADD COLUMN. */
    record AddedColumn(Column column, boolean ifNotExists) {}

    /** CREATE [OR REPLACE] VIEW. */
    record CreateView(String viewName, boolean mayReplace, List<String> columnNames, Query query)
            implements WriteStatement {}

    /** DROP VIEW. */
    record DropViews(List<String> viewNames, boolean ifExists) implements WriteStatement {}

    /** CREATE INDEX, which pandas sends by default. It has no effect. */
    record CreateIndex(String tableName, @Nullable String predicate) implements WriteStatement {}

    /** ANALYZE or VACUUM of some tables. It has no effect. */
    record Maintenance(String commandTag, List<String> tableNames) implements Statement {}

    /** DROP TABLE. */
    record DropTables(List<String> tableNames, boolean ifExists) implements WriteStatement {}

    /** TRUNCATE. */
    record Truncate(List<String> tableNames) implements WriteStatement {}

    /** INSERT ... VALUES. All rows have the same length. */
    record InsertValues(
            String tableName,
            List<String> columnNames,
            List<List<Expression>> rows,
            @Nullable String computedQuery) implements ExpressionStatement {}

    /** INSERT ... SELECT. */
    record InsertQuery(String tableName, List<String> columnNames, Query query) implements WriteStatement {}

    /**
     * INSERT ... ON CONFLICT.
     *
     * @param insert an {@link InsertValues} or an {@link InsertQuery}
     * @param target the table and the assignments and condition of DO UPDATE; DO NOTHING has no assignments
     * @param columnNames those of the conflict target; empty if it is omitted or names the constraint
     */
    record Upsert(WriteStatement insert, Update target, List<String> columnNames) implements WriteStatement {}

    /**
     * UPDATE, or without {@code assignments} a DELETE with any condition. The query engine parses its parts.
     *
     * @param otherTables the text of FROM or USING
     */
    record Update(
            String tableName,
            String alias,
            List<Assignment> assignments,
            @Nullable String otherTables,
            String condition)
            implements WriteStatement {}

    /** One item of SET, with the text of its value. */
    record Assignment(String columnName, String sql) {}

    /** A DELETE that compares columns with constants. {@code general} is the same statement, in case one is not the time column. */
    record Delete(
            Update general, Condition condition, @Nullable String computedQuery) implements ExpressionStatement {
        @Override
        public String tableName() {
            return general.tableName();
        }
    }

    /** COPY FROM STDIN. */
    record CopyIn(String tableName, List<String> columnNames, CopyOptions options) implements WriteStatement {}

    /** COPY table TO STDOUT. */
    record CopyTableOut(String tableName, List<String> columnNames, CopyOptions options) implements Statement {}

    /** COPY (query) TO STDOUT. */
    record CopyQueryOut(Query query, CopyOptions options) implements Statement {}

    /** GRANT or REVOKE; empty {@code tableNames} mean all tables, and {@code notices} tell what has no effect. */
    record ChangeGrants(boolean isGranted, List<String> tableNames, List<Grant> grants, List<String> notices)
            implements WriteStatement {}

    /** BACKUP [TABLE name, ...] TO STDOUT [SINCE base]. An omitted part is empty. */
    record Backup(List<String> tableNames, String encodedBase) implements Statement {}

    /** RESTORE [TABLES] FROM STDIN. */
    record Restore(boolean hasOnlyTables) implements WriteStatement {}

    /** CREATE USER. */
    record CreateUser(String name, String password, boolean administrator) implements UserStatement {}

    /** ALTER USER; a null name means the current user, and a null attribute is unchanged. */
    record AlterUser(
            @Nullable String name,
            @Nullable String password,
            @Nullable Boolean administrator) implements UserStatement {}

    /** DROP USER. */
    record DropUser(String name, boolean ifExists) implements UserStatement {}
}
