package io.arimadb.coordinator.layout;

import io.arimadb.model.readings.SeriesColumns;
import io.arimadb.model.readings.SeriesColumns.KeyType;
import io.arimadb.rpc.proto.SeriesColumnsMessage;
import io.arimadb.rpc.search.SeriesMessages;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.TableSchema;
import java.util.Comparator;
import java.util.stream.IntStream;

/** Describes a table to the model module, which does not know the storage types. */
public final class SeriesSchemas {
    private static final int MAX_LABEL_COLUMN_COUNT = 8;

    private SeriesSchemas() {}

    public static KeyType toKeyType(ColumnType timeType) {
        return timeType.isInteger() ? KeyType.INTEGER : KeyType.valueOf(timeType.name());
    }

    public static SeriesColumnsMessage toMessage(TableSchema schema, int valueColumnIndex) {
        return SeriesMessages.toMessage(
                describeColumns(schema, valueColumnIndex),
                schema.getTimeColumn().type(),
                valueColumnIndex);
    }

    public static SeriesColumns describeColumns(TableSchema schema, int valueColumnIndex) {
        ColumnType timeType = schema.getTimeColumn().type();
        return new SeriesColumns(
                toKeyType(timeType),
                timeType::formatKey,
                IntStream.range(0, schema.columns().size())
                        .filter(index -> index != valueColumnIndex && index != schema.timeColumnIndex())
                        .mapToObj(schema.columns()::get)
                        .sorted(Comparator.comparing(column -> column.type().isFloatingPoint()))
                        .map(Column::name)
                        .limit(MAX_LABEL_COLUMN_COUNT)
                        .toList());
    }
}
