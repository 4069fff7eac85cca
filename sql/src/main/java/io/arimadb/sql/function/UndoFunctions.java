package io.arimadb.sql.function;

import static io.arimadb.sql.query.relation.Parameter.createOptional;
import static io.arimadb.sql.query.relation.Parameter.createRequired;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.UndoCommands;
import io.arimadb.expression.type.DateTimes;
import io.arimadb.expression.type.PgInterval;
import io.arimadb.expression.type.PgType;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.sql.query.relation.FunctionAccess;
import io.arimadb.sql.query.relation.FunctionCall;
import io.arimadb.sql.query.relation.RowType;
import io.arimadb.sql.query.relation.SqlFunction;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** The functions that bring back removed rows, or give them up. They commit at once, whatever the session's transaction does. */
final class UndoFunctions {
    static final SqlFunction<RestoredTable> RESTORE_TABLE = new SqlFunction<>(
            "arimadb_restore_table",
            FunctionAccess.CHANGES_STATE,
            List.of(
                    createRequired("table_name", PgType.TEXT),
                    createOptional("as_of", PgType.TIMESTAMPTZ),
                    createOptional("output_table", PgType.TEXT)),
            new RowType<RestoredTable>()
                    .withColumn("table_name", PgType.TEXT, RestoredTable::name)
                    .withColumn("removed_at", PgType.TIMESTAMPTZ, RestoredTable::removedAt),
            UndoFunctions::restoreTable);

    static final SqlFunction<Long> PURGE_TABLE = new SqlFunction<>(
            "arimadb_purge_table",
            FunctionAccess.CHANGES_STATE,
            List.of(createRequired("table_name", PgType.TEXT)),
            new RowType<Long>().withColumn("restore_point_count", PgType.INT8, count -> count),
            UndoFunctions::purgeTable);

    static final SqlFunction<PgInterval> SET_RETENTION = new SqlFunction<>(
            "arimadb_set_retention",
            FunctionAccess.CHANGES_STATE,
            List.of(createRequired("retention", PgType.INTERVAL)),
            new RowType<PgInterval>().withColumn("retention", PgType.INTERVAL, retention -> retention),
            UndoFunctions::setRetention);

    private static final Duration MAX_RETENTION = Duration.ofDays(366);

    record RestoredTable(String name, Instant removedAt) {}

    private UndoFunctions() {}

    private static List<RestoredTable> restoreTable(FunctionCall call) {
        String tableName = getCommittedName(RESTORE_TABLE, call);
        String outputTable = CreatedTable.checkName(
                call.findArgument("output_table", String.class).orElse(tableName));
        CatalogCommand command = UndoCommands.restoreTable(
                call.getActor(), tableName, call.findArgument("as_of", Instant.class), outputTable);
        UndoCommands.checkSelectedPoint(
                call.scope().getCoordinator().getCatalog().readUnconfirmed(), command);
        long removedMicros = call.executeCommand(command, "table \"%s\" was restored".formatted(outputTable));
        return List.of(new RestoredTable(outputTable, DateTimes.toInstant(removedMicros)));
    }

    private static List<Long> purgeTable(FunctionCall call) {
        String tableName = getCommittedName(PURGE_TABLE, call);
        return List.of(call.executeCommand(
                UndoCommands.purgeTable(call.getActor(), tableName), "table \"%s\" was purged".formatted(tableName)));
    }

    private static List<PgInterval> setRetention(FunctionCall call) {
        PgInterval interval = call.getArgument("retention", PgInterval.class);
        Duration retention = interval.toDuration();
        if (retention.isNegative() || retention.compareTo(MAX_RETENTION) > 0) {
            throw new ArimadbException(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "retention must be from 0 to %d days".formatted(MAX_RETENTION.toDays()));
        }
        var _ = call.executeCommand(
                UndoCommands.setRetention(call.getActor(), retention), "the retention time was set");
        return List.of(interval);
    }

    /** A removal has its restore point only once it is committed. */
    private static String getCommittedName(SqlFunction<?> function, FunctionCall call) {
        String tableName = call.getArgument("table_name", String.class);
        FunctionAccess.checkCommitted(function.name(), call, tableName);
        return tableName;
    }
}
