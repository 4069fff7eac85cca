package io.arimadb.sql.query.relation;

import io.arimadb.expression.type.PgType;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A set-returning function implemented in Java. Its body runs once per execution of a statement, on the session's
 * thread and outside DuckDB, so it may block and have side effects.
 *
 * @param timeColumns null unless some columns have a table's time type. They are text in {@code rowType}.
 */
public record SqlFunction<T>(
        String name,
        FunctionAccess access,
        List<Parameter> parameters,
        RowType<T> rowType,
        @Nullable TimeColumns<T> timeColumns,
        Function<FunctionCall, Rows<T>> body) {

    /** The result of a call. {@code opener} is called for each scan, on any thread, and may compute the rows as they are read. */
    public record Rows<T>(long estimatedCount, Supplier<Stream<T>> opener) {
        public static <T> Rows<T> of(List<T> rows) {
            return new Rows<>(rows.size(), rows::stream);
        }
    }

    /**
     * Both resolvers need only one argument of the call: the first, or one of {@code sourceParameters}.
     *
     * @param rowTypeResolver also gives the columns that depend on more than the time type
     */
    public record TimeColumns<T>(
            Function<FunctionCall, PgType> typeResolver,
            Function<PgType, RowType<T>> rowTypeFactory,
            Function<FunctionCall, RowType<T>> rowTypeResolver,
            List<Parameter> sourceParameters) {
        public TimeColumns(Function<FunctionCall, PgType> typeResolver, Function<PgType, RowType<T>> rowTypeFactory) {
            this(typeResolver, rowTypeFactory, typeResolver.andThen(rowTypeFactory), List.of());
        }
    }

    public SqlFunction(
            String name,
            FunctionAccess access,
            List<Parameter> parameters,
            RowType<T> rowType,
            Function<FunctionCall, List<T>> body,
            @Nullable TimeColumns<T> timeColumns) {
        this(name, access, parameters, rowType, timeColumns, body.andThen(Rows::of));
    }

    public SqlFunction(
            String name,
            FunctionAccess access,
            List<Parameter> parameters,
            RowType<T> rowType,
            Function<FunctionCall, List<T>> body) {
        this(name, access, parameters, rowType, null, body.andThen(Rows::of));
    }

    /** Returns the parameter list as PostgreSQL prints it. */
    public String formatParameters() {
        return parameters.stream()
                .map(parameter -> parameter.name() + " " + parameter.type().getSqlName()
                        + (parameter.isRequired() ? "" : " DEFAULT NULL"))
                .collect(Collectors.joining(", "));
    }
}
