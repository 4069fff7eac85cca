package io.arimadb.sql.command;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.type.PgType;
import io.arimadb.sql.query.BoundQuery;
import io.arimadb.sql.query.ResultColumn;
import io.arimadb.sql.query.SignalUse;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An analyzed statement. It holds no resources and can run any number of times.
 *
 * @param columns null if the statement returns no rows
 * @param action takes one value for each of {@code parameterTypes}
 * @param queryBinder the first step of {@code action} for a query, and null for any other statement
 */
public record Plan(
        List<PgType> parameterTypes,
        @Nullable List<ResultColumn> columns,
        Function<List<@Nullable Object>, Result> action,
        @Nullable Function<List<@Nullable Object>, BoundQuery> queryBinder,
        SignalUse signalUse) {
    public Plan(
            List<PgType> parameterTypes,
            @Nullable List<ResultColumn> columns,
            Function<List<@Nullable Object>, Result> action) {
        this(parameterTypes, columns, action, null, SignalUse.NONE);
    }

    /** Refuses parameters where the protocol cannot bind them: in a simple query and in COPY. */
    public static void checkNoParameters(List<PgType> parameterTypes) {
        if (!parameterTypes.isEmpty()) {
            throw new ArimadbException(
                    ErrorCode.UNDEFINED_PARAMETER, "there is no parameter $" + parameterTypes.size());
        }
    }

    /** Plans a statement that uses no parameters and returns no rows; {@code command} returns the command tag. */
    public static Plan ofCommand(Supplier<String> command) {
        return new Plan(List.of(), null, _ -> Result.ofTag(command.get()));
    }
}
