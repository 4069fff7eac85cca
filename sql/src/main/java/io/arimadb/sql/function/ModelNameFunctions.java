package io.arimadb.sql.function;

import io.arimadb.coordinator.catalog.ModelNames;
import io.arimadb.expression.type.PgType;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.sql.query.relation.FunctionAccess;
import io.arimadb.sql.query.relation.FunctionCall;
import io.arimadb.sql.query.relation.Parameter;
import io.arimadb.sql.query.relation.RowType;
import io.arimadb.sql.query.relation.SqlFunction;
import java.util.List;
import java.util.function.UnaryOperator;

/** The functions that name models. They commit at once, whatever the session's transaction does. */
final class ModelNameFunctions {
    static final Parameter MODEL_NAME = Parameter.createRequired("model_name", PgType.TEXT);

    private static final Parameter EXPECTED_FIT_ID = Parameter.createOptional("expected_fit_id", PgType.INT8);

    /** A fit id of 0 stands for none. */
    private record Change(String name, long fitId, long previousFitId) {}

    private static final RowType<Change> ROW_TYPE = new RowType<Change>()
            .withColumn(MODEL_NAME.name(), PgType.TEXT, Change::name)
            .withColumn("fit_id", PgType.INT8, change -> change.fitId == 0 ? null : change.fitId)
            .withColumn(
                    "previous_fit_id", PgType.INT8, change -> change.previousFitId == 0 ? null : change.previousFitId);

    static final SqlFunction<?> NAME_MODEL = new SqlFunction<>(
            "arima_name_model",
            FunctionAccess.CHANGES_STATE,
            List.of(MODEL_NAME, ForecastFunctions.FIT_ID, EXPECTED_FIT_ID),
            ROW_TYPE,
            call -> {
                long fitId = call.getArgument(ForecastFunctions.FIT_ID.name(), Long.class);
                return changeName(
                        call,
                        fitId,
                        ModelNames.nameModel(
                                call.getActor(),
                                getName(call),
                                fitId,
                                call.findArgument(EXPECTED_FIT_ID.name(), Long.class)));
            });

    static final SqlFunction<?> DROP_NAME = new SqlFunction<>(
            "arima_drop_model_name",
            FunctionAccess.CHANGES_STATE,
            List.of(MODEL_NAME),
            ROW_TYPE,
            call -> changeName(call, 0, ModelNames.dropName(call.getActor(), getName(call))));

    private ModelNameFunctions() {}

    /** Returns the overload of {@code function} that takes {@code model_name} in the position of {@code fit_id}. */
    static <T> SqlFunction<T> createOverload(SqlFunction<T> function) {
        UnaryOperator<List<Parameter>> replacer = parameters -> parameters.stream()
                .map(parameter -> parameter.name().equals(ForecastFunctions.FIT_ID.name()) ? MODEL_NAME : parameter)
                .toList();
        SqlFunction.TimeColumns<T> times = function.timeColumns();
        return new SqlFunction<>(
                function.name(),
                function.access(),
                replacer.apply(function.parameters()),
                function.rowType(),
                times == null
                        ? null
                        : new SqlFunction.TimeColumns<>(
                                times.typeResolver(),
                                times.rowTypeFactory(),
                                times.rowTypeResolver(),
                                replacer.apply(times.sourceParameters())),
                function.body());
    }

    private static String getName(FunctionCall call) {
        return call.getArgument(MODEL_NAME.name(), String.class);
    }

    private static List<Change> changeName(FunctionCall call, long fitId, CatalogCommand command) {

        return List.of(new Change(
                getName(call),
                fitId,
                call.executeCommand(command, "model \"%s\" was changed".formatted(getName(call)))));
    }
}
