package io.arimadb.sql.function;

import static io.arimadb.sql.query.relation.Parameter.createOptional;
import static io.arimadb.sql.query.relation.Parameter.createRequired;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.fit.FitRow;
import io.arimadb.coordinator.fit.FitService;
import io.arimadb.coordinator.fit.Forecast;
import io.arimadb.coordinator.fit.SearchRequest;
import io.arimadb.coordinator.table.ReadView;
import io.arimadb.coordinator.table.Transaction;
import io.arimadb.expression.type.PgType;
import io.arimadb.model.forecast.ForecastStep;
import io.arimadb.model.forecast.VarianceMode;
import io.arimadb.rpc.search.FitValues;
import io.arimadb.sql.query.relation.FunctionAccess;
import io.arimadb.sql.query.relation.FunctionCall;
import io.arimadb.sql.query.relation.Parameter;
import io.arimadb.sql.query.relation.RowType;
import io.arimadb.sql.query.relation.SqlFunction;
import io.arimadb.sql.query.relation.StatementScope;
import io.arimadb.sql.query.relation.TableColumns;
import io.arimadb.storage.TableSchema;
import java.util.List;
import java.util.Optional;

/** MADlib's ARIMA interface. Its output tables are ordinary tables; the hidden key of a model table is the fit id. */
final class MadlibFunctions {
    /** The text form of PostgreSQL's void. */
    private static final ImmutableList<String> VOID_RESULT = ImmutableList.of("");

    static final SqlFunction<String> TRAIN = new SqlFunction<>(
            "madlib.arima_train",
            FunctionAccess.CHANGES_STATE.withSourceTable(call -> MadlibArguments.resolveTable(call, "input_table")),
            List.of(
                    Parameter.createIdentifier("input_table"), Parameter.createIdentifier("output_table"),
                    createRequired("timestamp_column", PgType.TEXT), createRequired("timeseries_column", PgType.TEXT),
                    createOptional("grouping_columns", PgType.TEXT), createOptional("include_mean", PgType.BOOL),
                    createOptional("non_seasonal_orders", PgType.INT4_ARRAY),
                            createOptional("optimizer_params", PgType.TEXT)),
            new RowType<String>().withColumn("arima_train", PgType.TEXT, value -> value),
            MadlibFunctions::trainModel);

    static final SqlFunction<String> FORECAST = new SqlFunction<>(
            "madlib.arima_forecast",
            new FunctionAccess(true, MadlibFunctions::findInputTableName),
            List.of(
                    Parameter.createIdentifier("model_table"),
                    Parameter.createIdentifier("output_table"),
                    createRequired("steps_ahead", PgType.INT4)),
            new RowType<String>().withColumn("arima_forecast", PgType.TEXT, value -> value),
            MadlibFunctions::writeForecast);

    private MadlibFunctions() {}

    private static List<String> trainModel(FunctionCall call) {
        StatementScope scope = call.scope();
        Transaction transaction = scope.getTransaction();
        SearchRequest request = MadlibArguments.createRequest(call);
        String modelTable = getOutputName(call, "");
        String summaryTable = getOutputName(call, "_summary");
        String residualTable = getOutputName(call, "_residual");
        if (MadlibArguments.isGrouped(call)) {
            MadlibGroups.trainModels(scope, request, modelTable, summaryTable, residualTable);
            return VOID_RESULT;
        }
        long searchId = SearchFunctions.submitSearch(scope, request);
        // The statement's snapshot precedes the search's, and so may lack fitted rows.
        try (ReadView view = transaction.openView()) {
            String inputTable = request.series().tableName();
            // This confirms and pins the table.
            var _ = view.getTable(inputTable);
            FitService fits = scope.getFits()
                    .withTables(_ -> view.findUnconfirmedTable(inputTable).orElseThrow());
            FitRow fit = SearchFunctions.waitForSearch(scope, searchId).getFirst();
            if (fit.result() == null) {
                throw new ArimadbException(requireNonNull(fit.errorCode()), requireNonNull(fit.error()));
            }
            Optional.ofNullable(fit.getWarning()).ifPresent(scope.getContext()::sendWarning);

            long searchIdentity = scope.getCoordinator()
                    .getCatalog()
                    .getLocalState()
                    .getSearch(searchId)
                    .definition()
                    .getIdentity();
            writeFitTable(
                    transaction,
                    searchIdentity,
                    modelTable,
                    MadlibColumns.createModelColumns(fit.result().model().getSpec()),
                    fit);
            writeFitTable(
                    transaction,
                    searchIdentity,
                    summaryTable,
                    MadlibColumns.createSummaryColumns(
                            fit.request(), MadlibArguments.getIdentifier(call, "timestamp_column"), fit.submittedAt()),
                    fit);
            fits.writeResiduals(scope.getContext().getUserIdentity(), fit.fitId(), transaction, residualTable);
            if (fits.hasChangedRows(fit.fitId())) {
                throw new ArimadbException(
                        ErrorCode.SERIALIZATION_FAILURE,
                        "the rows of input_table \"%s\" changed during madlib.arima_train; repeat the call"
                                .formatted(inputTable));
            }
        }
        return VOID_RESULT;
    }

    private static List<String> writeForecast(FunctionCall call) {
        StatementScope scope = call.scope();
        String outputTable = getOutputName(call, "");
        Optional<ModelTable> groups = findGroups(call);
        if (groups.isPresent()) {
            MadlibGroups.writeForecasts(
                    scope, groups.get(), outputTable, call.getArgument("steps_ahead", Integer.class));
            return VOID_RESULT;
        }
        long fitId = readFitId(call);
        Forecast forecast = ForecastFunctions.computeForecast(
                scope,
                fitId,
                call.getArgument("steps_ahead", Integer.class),
                ForecastFunctions.DEFAULT_LEVEL,
                true,
                VarianceMode.POOLED);
        RowType<ForecastStep> columns = MadlibColumns.FORECAST_COLUMNS;
        scope.getTransaction().createTable(outputTable, TableSchema.of(columns.toTableColumns(), "steps_ahead"));
        scope.getTransaction().append(outputTable, columns.toBatch(forecast.listNumberedSteps()));
        return VOID_RESULT;
    }

    private static String getOutputName(FunctionCall call, String suffix) {
        return CreatedTable.checkNewName(call.scope(), MadlibArguments.getIdentifier(call, "output_table") + suffix);
    }

    /** Returns the model table if it has a model for each series. */
    private static Optional<ModelTable> findGroups(FunctionCall call) {
        ReadView tables = call.scope().getTables();
        return Optional.of(MadlibArguments.resolveTable(call, "model_table"))
                .filter(name -> ModelTable.hasStateColumn(tables.getTable(name).schema()))
                .map(name -> ModelTable.open(tables, name));
    }

    private static Optional<String> findInputTableName(FunctionCall call) {
        return findGroups(call)
                .map(ModelTable::findSourceName)
                .orElseGet(() -> Optional.of(ForecastFunctions.getFittedTableName(call.scope(), readFitId(call))));
    }

    private static long readFitId(FunctionCall call) {
        return MadlibModelTable.readFitId(call.scope(), MadlibArguments.resolveTable(call, "model_table"));
    }

    private static void writeFitTable(
            Transaction transaction, long searchIdentity, String tableName, RowType<FitValues> columns, FitRow fit) {
        RowType<FitValues> rowType = columns.withColumn(TableColumns.HIDDEN_KEY, PgType.INT8, _ -> fit.fitId());
        transaction.createTable(
                tableName, TableSchema.of(rowType.toTableColumns(), TableColumns.HIDDEN_KEY), searchIdentity);
        transaction.append(tableName, rowType.toBatch(List.of(fit)));
    }
}
