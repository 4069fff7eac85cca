package io.arimadb.rpc.block;

import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.PrimaryKey;
import io.arimadb.storage.TableSchema;
import io.arimadb.storage.TimeResolution;
import java.util.List;

/** The schemas of generated tables, on which the coordinator and the workers agree. */
public final class GeneratedSchemas {
    private static final Column VALUE = new Column("value", ColumnType.DOUBLE_PRECISION);

    public static final TableSchema SINGLE_SERIES =
            new TableSchema(List.of(new Column("ts", ColumnType.BIGINT), VALUE), 0);
    public static final TableSchema MANY_SERIES = new TableSchema(
            List.of(
                    new Column("series_id", ColumnType.BIGINT, true, false),
                    new Column("ts", ColumnType.BIGINT, true, false),
                    VALUE),
            1,
            new PrimaryKey(0, TimeResolution.SECOND));

    private GeneratedSchemas() {}
}
