package io.arimadb.sql.function;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.Search;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.fit.FitRow;
import io.arimadb.coordinator.table.ReadView;
import io.arimadb.coordinator.table.RowCursor;
import io.arimadb.coordinator.table.ScanRequest;
import io.arimadb.expression.type.PgType;
import io.arimadb.rpc.proto.SearchDefinition;
import io.arimadb.rpc.search.FitValues;
import io.arimadb.sql.query.relation.RowType;
import io.arimadb.sql.query.relation.StatementScope;
import io.arimadb.sql.query.relation.TableColumns;
import io.arimadb.sql.view.FitColumns;
import io.arimadb.storage.Column;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TableSchema;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds the stored fit of a model table that {@code madlib.arima_train} has written without groups. */
final class MadlibModelTable {
    private static final ImmutableSet<String> COEFFICIENT_COLUMNS = ImmutableSet.of("ar_params", "ma_params", "mean");

    private MadlibModelTable() {}

    /** A table from a backup can hold a fit id of another cluster, so the fit must also have the table's identity and coefficients. */
    static long readFitId(StatementScope scope, String tableName) {
        ReadView view = scope.getTables();
        TableSchema schema = view.getTable(tableName).schema();
        if (!TableColumns.isMadlibOutput(schema)
                || view.aggregateRows(tableName, KeyRange.ALL, List.of()).rowCount() != 1) {
            throw new ArimadbException(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "model_table \"%s\" is not an output of madlib.arima_train".formatted(tableName));
        }
        RowBatch row;
        try (RowCursor cursor = view.scanRows(new ScanRequest(
                tableName,
                schema.listColumnIndexes(),
                KeyRange.ALL,
                ScanRequest.RowOrder.ASCENDING,
                ScanRequest.NO_LIMIT))) {
            row = requireNonNull(cursor.readBatch());
        }
        FitRow fit = scope.getFits().getCompleteFit(row.getLong(schema.timeColumnIndex(), 0));
        TableSnapshot table = view.findUnconfirmedTable(tableName).orElseThrow();
        Search search = scope.getCoordinator().getCatalog().getLocalState().getSearch(fit.searchId());
        RowType<FitValues> fitColumns = FitColumns.VALUE_COLUMNS;
        if (!table.identity().canReferTo(search)
                || !(isSummary(schema)
                        || readCoefficients(schema.columns(), row)
                                .equals(readCoefficients(
                                        fitColumns.toTableColumns(), fitColumns.toBatch(List.of(fit)))))) {
            throw new ArimadbException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    ("model_table \"%s\" does not have the model of fit_id %d of this cluster: it was restored from another cluster, or its"
                                    + " coefficients were changed; repeat madlib.arima_train")
                            .formatted(tableName, fit.fitId()));
        }
        checkInputName(view, search.definition(), fit.fitId());
        return fit.fitId();
    }

    /** A fit follows its table through a RENAME, whereas MADlib would read whichever table has the name {@code input_table}. */
    private static void checkInputName(ReadView view, SearchDefinition definition, long fitId) {
        String inputName = definition.getSubmittedTableName();
        if (!inputName.equals(definition.getTableName())
                && view.findUnconfirmedTable(inputName).isPresent()) {
            throw new ArimadbException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    ("input_table \"%s\" is now another table, and the fitted one was renamed to \"%s\"; repeat madlib.arima_train, or continue"
                                    + " the fitted table with arima_forecast(%d, from_newest_rows => true)")
                            .formatted(inputName, definition.getTableName(), fitId));
        }
    }

    private static boolean isSummary(TableSchema schema) {
        return schema.columns().getFirst().name().equals("input_table");
    }

    /** Returns the values by column name. A model table has no column for an empty array or for a mean that is NULL. */
    private static Map<String, Object> readCoefficients(List<Column> columns, RowBatch row) {
        Map<String, Object> values = new HashMap<>();
        for (int index = 0; index < columns.size(); index++) {
            String name = columns.get(index).name();
            if (COEFFICIENT_COLUMNS.contains(name) && !row.isNull(index, 0)) {
                Object value = requireNonNull(row.getValue(index, 0));
                values.put(
                        name,
                        value instanceof String text ? PgType.FLOAT8_ARRAY.parseText(text, ZoneOffset.UTC) : value);
            }
        }
        values.values().removeIf(List.of()::equals);
        return values;
    }
}
