package io.arimadb.sql.command;

import com.google.common.collect.Lists;
import io.arimadb.coordinator.table.UpsertEditor;
import io.arimadb.expression.copy.ColumnSelection;
import io.arimadb.expression.token.SqlQuoting;
import io.arimadb.expression.token.Token;
import io.arimadb.expression.token.Tokenizer;
import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.expression.type.PgType;
import io.arimadb.sql.query.AssignedParameters;
import io.arimadb.sql.query.PreparedQuery;
import io.arimadb.sql.query.QueryContext;
import io.arimadb.sql.query.QueryEngine;
import io.arimadb.sql.query.RowCursor;
import io.arimadb.sql.statement.Statement;
import io.arimadb.storage.Column;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TableSchema;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The query of an UPDATE, DELETE or DO UPDATE on one schema. Each of its rows has some leading columns that identify a
 * selected row, and then, if there are assignments, all columns of the new row.
 */
final class AssignmentQuery {
    private final TableSchema schema;
    private final ColumnSelection results;
    private final PreparedQuery query;

    /**
     * Prepares the query.
     *
     * @param leadingColumns those of the relation that {@code statement} names by its alias
     * @param from the FROM clause, which has that relation
     */
    AssignmentQuery(
            Statement.Update statement,
            TableSchema schema,
            List<Column> leadingColumns,
            String from,
            List<PgType> declaredTypes,
            QueryEngine engine,
            QueryContext context) {
        this.schema = schema;
        List<PgType> parameterTypes = new ArrayList<>(declaredTypes);
        List<Column> columns = new ArrayList<>(leadingColumns);
        if (!statement.assignments().isEmpty()) {
            columns.addAll(schema.columns());
        }
        List<String> values = new ArrayList<>(Lists.transform(
                columns,
                column -> column.equals(TableSchema.HIDDEN_KEY)
                        ? "0::bigint"
                        : SqlQuoting.quoteIdentifier(statement.alias()) + "."
                                + SqlQuoting.quoteIdentifier(column.name())));
        for (Statement.Assignment assignment : statement.assignments()) {
            int index = leadingColumns.size() + schema.getColumnIndex(assignment.columnName());
            values.set(index, "(" + assignment.sql() + ")");
            inferParameterType(
                    assignment.sql(), ColumnTypes.getDeclaredType(columns.get(index)), declaredTypes, parameterTypes);
        }
        reconcileOtherUses(statement, from, declaredTypes, parameterTypes, engine, context);
        String sql = "SELECT %s FROM %s WHERE (%s)".formatted(String.join(", ", values), from, statement.condition());
        query = ObjectAssignments.selectOids(
                engine.prepare(sql, parameterTypes, context),
                sql,
                Lists.transform(columns, ColumnTypes::getDeclaredType),
                engine,
                context);
        TableSchema resultSchema = createResultSchema(
                columns, leadingColumns.size(), statement.assignments().isEmpty());
        results = new ColumnSelection(resultSchema, resultSchema.listColumnIndexes());
    }

    TableSchema getSchema() {
        return schema;
    }

    List<PgType> getParameterTypes() {
        return query.getParameterTypes();
    }

    /** Passes the query's rows to {@code consumer}, converted to the types of their columns. */
    void readRows(List<@Nullable Object> parameters, QueryContext context, Consumer<RowBatch> consumer) {
        try (RowCursor cursor = query.execute(parameters, context)) {
            new RowWriter(results, context.getTimeZone(), consumer).writeRows(query.getColumns(), cursor);
        }
    }

    /** See {@link PreparedQuery#insertOnWorkers}. The query must have no leading columns. */
    OptionalLong writeOnWorkers(
            String tableName, UpsertEditor editor, List<@Nullable Object> parameters, QueryContext context) {
        return query.insertOnWorkers(
                tableName, new ColumnSelection(schema, schema.listColumnIndexes()), editor, parameters, context);
    }

    /** The new row's columns keep their names, which errors show. Its time column, or else the old one, refuses NULL. */
    private TableSchema createResultSchema(List<Column> columns, int leadingCount, boolean isDeletion) {
        int timeIndex = isDeletion ? columns.indexOf(schema.getTimeColumn()) : leadingCount + schema.timeColumnIndex();
        List<Column> renamed = new ArrayList<>(columns);
        for (int index = 0; index < leadingCount; index++) {
            Column column = columns.get(index);
            // No identifier can contain the null character.
            renamed.set(index, new Column("\0" + index, column.type(), false, column.declaredNumeric()));
        }
        return new TableSchema(renamed, timeIndex);
    }

    /**
     * Handles each parameter that has the type of its column in {@code parameterTypes}, but for which another use implies a wider type. As in
     * PostgreSQL, the type from the condition or an earlier assignment replaces it, and one from a later assignment is an error.
     */
    private static void reconcileOtherUses(
            Statement.Update statement,
            String from,
            List<PgType> declaredTypes,
            List<PgType> parameterTypes,
            QueryEngine engine,
            QueryContext context) {
        String conditionSql = "(" + statement.condition() + ")";
        List<String> expressions = Stream.concat(
                        Stream.of(conditionSql),
                        statement.assignments().stream()
                                .map(Statement.Assignment::sql)
                                .filter(sql -> !isParameter(sql))
                                .map(sql -> "(" + sql + ")"))
                .toList();
        int[] sharedIndexes = Stream.concat(Stream.of(from), expressions.stream())
                .flatMapToInt(AssignmentQuery::streamParameterIndexes)
                .filter(index -> index >= 0
                        && index < parameterTypes.size()
                        && parameterTypes.get(index) != PgType.UNKNOWN
                        && AssignedParameters.isUndeclared(index + 1, declaredTypes))
                .distinct()
                .toArray();
        if (sharedIndexes.length == 0) {
            return;
        }
        List<PgType> conditionTypes = engine.inferParameterTypes(
                "SELECT 1 FROM %s WHERE %s".formatted(from, conditionSql), declaredTypes, List.of(), context);
        List<PgType> useTypes = engine.inferParameterTypes(
                "SELECT %s FROM %s".formatted(String.join(", ", expressions), from),
                conditionTypes,
                List.of(),
                context);
        for (int index : sharedIndexes) {
            PgType useType = index < useTypes.size() ? useTypes.get(index) : PgType.UNKNOWN;
            if (AssignedParameters.isNarrowerType(parameterTypes.get(index), useType)) {
                if (AssignedParameters.isUndeclared(index + 1, conditionTypes)
                        && isFirstUsedAsWholeValue(statement, index)) {
                    throw AssignedParameters.createConflictError(index + 1, useType, parameterTypes.get(index));
                }
                parameterTypes.set(index, useType);
            }
        }
    }

    private static boolean isFirstUsedAsWholeValue(Statement.Update statement, int parameterIndex) {
        return statement.assignments().stream()
                .map(Statement.Assignment::sql)
                .filter(sql -> streamParameterIndexes(sql).anyMatch(index -> index == parameterIndex))
                .limit(1)
                .anyMatch(AssignmentQuery::isParameter);
    }

    /** Returns whether {@code sql} is one parameter, with or without parentheses. */
    private static boolean isParameter(String sql) {
        List<Token> tokens = Tokenizer.tokenize(sql).stream()
                .filter(token -> !token.isSymbol("(") && !token.isSymbol(")"))
                .toList();
        return tokens.size() == 1 && tokens.getFirst().kind() == Token.Kind.PARAMETER;
    }

    private static IntStream streamParameterIndexes(String sql) {
        return Tokenizer.tokenize(sql).stream()
                .filter(token -> token.kind() == Token.Kind.PARAMETER)
                .mapToInt(token -> Integer.parseInt(token.value()) - 1);
    }

    /** An undeclared parameter that is a whole value has the type of its column. */
    private static void inferParameterType(
            String sql, PgType columnType, List<PgType> declaredTypes, List<PgType> parameterTypes) {
        if (isParameter(sql)) {
            int index = streamParameterIndexes(sql).findFirst().orElseThrow();
            parameterTypes.addAll(Collections.nCopies(Math.max(0, index + 1 - parameterTypes.size()), PgType.UNKNOWN));
            if (parameterTypes.get(index) == PgType.UNKNOWN) {
                parameterTypes.set(index, columnType);
            } else if (AssignedParameters.isUndeclared(index + 1, declaredTypes)) {
                AssignedParameters.checkType(index + 1, parameterTypes.get(index), columnType);
            }
        }
    }
}
