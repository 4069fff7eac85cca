package io.arimadb.sql.query.relation;

import io.arimadb.expression.type.PgType;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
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
        Function<FunctionCall, List<T>> body,
        @Nullable TimeColumns<T> timeColumns) {
    /** @param typeResolver needs only the first argument of the call */
    public record TimeColumns<T>(
            Function<FunctionCall, PgType> typeResolver, Function<PgType, RowType<T>> rowTypeFactory) {}

    public SqlFunction(
            String name,
            FunctionAccess access,
            List<Parameter> parameters,
            RowType<T> rowType,
            Function<FunctionCall, List<T>> body) {
        this(name, access, parameters, rowType, body, null);
    }

    /** Returns the parameter list as PostgreSQL prints it. */
    public String formatParameters() {
        return parameters.stream()
                .map(parameter -> parameter.name() + " " + parameter.type().getSqlName()
                        + (parameter.isRequired() ? "" : " DEFAULT NULL"))
                .collect(Collectors.joining(", "));
    }
}
