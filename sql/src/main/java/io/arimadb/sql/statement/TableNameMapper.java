package io.arimadb.sql.statement;

import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Replaces the names of the tables that a command reads or changes. The query engine resolves those in its queries.
 *
 * @param qualifiedNames the names that a list of tables has with a schema, and that therefore stay in it
 */
public record TableNameMapper(UnaryOperator<String> mapper, Set<String> qualifiedNames) {
    /** Keeps the name of a table that {@code statement} creates. */
    public Statement mapExistingTables(Statement statement) {
        return switch (statement) {
            case Statement.Explain explain
            when explain.statement() instanceof Statement.InsertQuery insert ->
                new Statement.Explain(mapExistingTables(insert), explain.query(), mapper.apply(insert.tableName()));
            case Statement.RenameTable(String name, boolean ifExists, String newName) ->
                new Statement.RenameTable(mapper.apply(name), ifExists, newName);
            case Statement.AddColumns add ->
                new Statement.AddColumns(mapper.apply(add.tableName()), add.ifExists(), add.columns(), add.notices());
            case Statement.CreateIndex create ->
                new Statement.CreateIndex(mapper.apply(create.tableName()), create.predicate());
            case Statement.Maintenance maintenance ->
                new Statement.Maintenance(maintenance.commandTag(), mapNames(maintenance.tableNames()));
            case Statement.DropTables drop -> new Statement.DropTables(mapNames(drop.tableNames()), drop.ifExists());
            case Statement.DropViews drop -> new Statement.DropViews(mapNames(drop.viewNames()), drop.ifExists());
            case Statement.Truncate truncate -> new Statement.Truncate(mapNames(truncate.tableNames()));
            case Statement.InsertValues insert ->
                new Statement.InsertValues(
                        mapper.apply(insert.tableName()), insert.columnNames(), insert.rows(), insert.computedQuery());
            case Statement.InsertQuery insert ->
                new Statement.InsertQuery(mapper.apply(insert.tableName()), insert.columnNames(), insert.query());
            case Statement.Upsert upsert ->
                new Statement.Upsert(
                        (Statement.WriteStatement) mapExistingTables(upsert.insert()),
                        mapTarget(upsert.target()),
                        upsert.columnNames());
            case Statement.Update update -> mapTarget(update);
            case Statement.Delete delete ->
                new Statement.Delete(mapTarget(delete.general()), delete.condition(), delete.computedQuery());
            case Statement.CopyIn copy ->
                new Statement.CopyIn(mapper.apply(copy.tableName()), copy.columnNames(), copy.options());
            case Statement.CopyTableOut copy ->
                new Statement.CopyTableOut(mapper.apply(copy.tableName()), copy.columnNames(), copy.options());
            case Statement.ChangeGrants change ->
                new Statement.ChangeGrants(
                        change.isGranted(), mapNames(change.tableNames()), change.grants(), change.notices());
            default -> statement;
        };
    }

    /** Replaces the name of the table that a CREATE TABLE or CREATE TABLE AS creates. */
    public Statement mapCreatedTable(Statement creation) {
        if (creation instanceof Statement.CreateTable create) {
            return new Statement.CreateTable(
                    mapper.apply(create.tableName()), create.ifNotExists(), create.schema(), create.notices());
        }
        Statement.CreateTableAs create = (Statement.CreateTableAs) creation;
        return new Statement.CreateTableAs(
                mapper.apply(create.tableName()),
                create.ifNotExists(),
                create.columnNames(),
                create.timeColumnName(),
                create.query(),
                create.withData());
    }

    private Statement.Update mapTarget(Statement.Update update) {
        return new Statement.Update(
                mapper.apply(update.tableName()),
                update.alias(),
                update.assignments(),
                update.otherTables(),
                update.condition());
    }

    private List<String> mapNames(List<String> names) {
        return names.stream()
                .flatMap(name -> Stream.concat(
                        Stream.of(mapper.apply(name)), Stream.of(name).filter(qualifiedNames::contains)))
                .distinct()
                .toList();
    }
}
