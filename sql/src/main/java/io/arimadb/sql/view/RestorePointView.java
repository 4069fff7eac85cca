package io.arimadb.sql.view;

import static java.util.Comparator.comparingLong;

import io.arimadb.coordinator.catalog.RestorePoint;
import io.arimadb.expression.type.DateTimes;
import io.arimadb.expression.type.PgType;
import io.arimadb.sql.query.relation.RowType;
import io.arimadb.sql.query.relation.View;

/** Lists what {@code arimadb_restore_table} can bring back, oldest first. */
final class RestorePointView {
    static final View<RestorePoint> RESTORE_POINTS = new View<>(
            "arimadb_restore_points",
            new RowType<RestorePoint>()
                    .withColumn(
                            "table_name", PgType.TEXT, point -> point.table().name())
                    .withColumn("owner", PgType.TEXT, point -> point.owner().name())
                    .withColumn(
                            "operation", PgType.TEXT, point -> point.operation().name())
                    .withColumn("removed_at", PgType.TIMESTAMPTZ, point -> DateTimes.toInstant(point.removedMicros()))
                    .withColumn(
                            "covers_since",
                            PgType.TIMESTAMPTZ,
                            point -> DateTimes.toInstant(point.getNamedSinceMicros()))
                    .withColumn("estimated_removed_row_count", PgType.INT8, RestorePoint::removedRowCount)
                    .withColumn("version", PgType.INT8, point -> point.table().version())
                    .withColumn(
                            "stored_bytes", PgType.INT8, point -> point.table().sumStoredBytes()),
            scope -> scope.getCoordinator()
                    .getCatalog()
                    .read()
                    .getUndo()
                    .streamPoints()
                    .sorted(comparingLong(RestorePoint::removedMicros)));

    private RestorePointView() {}
}
