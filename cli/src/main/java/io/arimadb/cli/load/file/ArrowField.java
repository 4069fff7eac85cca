package io.arimadb.cli.load.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonParser;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The meaning of a Parquet column of plain integers, which only the Arrow schema in the file's metadata has.
 *
 * @param durationUnit null unless the column holds durations
 * @param periodFrequency such as M or W-SUN; null unless the column holds the ordinals of pandas' periods
 */
record ArrowField(
        @Nullable ChronoUnit durationUnit, @Nullable String periodFrequency) {
    static final ArrowField PLAIN = new ArrowField(null, null);

    // The indexes of fields in the tables of Arrow's Message.fbs and Schema.fbs.
    private static final int MESSAGE_HEADER = 2;
    private static final int SCHEMA_FIELDS = 1;
    private static final int FIELD_NAME = 0;
    private static final int FIELD_TYPE_ID = 2;
    private static final int FIELD_TYPE = 3;
    private static final int FIELD_METADATA = 6;

    private static final int DURATION_TYPE_ID = 18;
    private static final List<ChronoUnit> UNITS =
            List.of(ChronoUnit.SECONDS, ChronoUnit.MILLIS, ChronoUnit.MICROS, ChronoUnit.NANOS);

    /** Returns the fields by name. {@code encodedSchema} is an IPC message in Base64. Throws a {@link RuntimeException} if it is malformed. */
    static Map<String, ArrowField> parseSchema(String encodedSchema) {
        Map<String, ArrowField> fields = new HashMap<>();
        if (encodedSchema.isEmpty()) {
            return fields;
        }
        ByteBuffer bytes =
                ByteBuffer.wrap(Base64.getDecoder().decode(encodedSchema)).order(ByteOrder.LITTLE_ENDIAN);
        // The message follows its length, and from Arrow 0.15 on a marker of -1 before that.
        Table message = Table.dereference(bytes, (bytes.getInt(0) == -1 ? 2 : 1) * Integer.BYTES);
        for (Table field : message.getTable(MESSAGE_HEADER).getTables(SCHEMA_FIELDS)) {
            fields.put(field.getText(FIELD_NAME), new ArrowField(findDurationUnit(field), findPeriodFrequency(field)));
        }
        return fields;
    }

    private static @Nullable ChronoUnit findDurationUnit(Table field) {
        return field.getByte(FIELD_TYPE_ID, 0) == DURATION_TYPE_ID
                ? UNITS.get(field.getTable(FIELD_TYPE).getByte(0, UNITS.indexOf(ChronoUnit.MILLIS)))
                : null;
    }

    private static @Nullable String findPeriodFrequency(Table field) {
        Map<String, String> metadata = new HashMap<>();
        field.getTables(FIELD_METADATA).forEach(entry -> metadata.put(entry.getText(0), entry.getText(1)));
        return "pandas.period".equals(metadata.get("ARROW:extension:name"))
                ? JsonParser.parseString(metadata.getOrDefault("ARROW:extension:metadata", "{}"))
                        .getAsJsonObject()
                        .get("freq")
                        .getAsString()
                : null;
    }

    /** A table of FlatBuffers. */
    private record Table(ByteBuffer bytes, int position) {
        static Table dereference(ByteBuffer bytes, int offsetPosition) {
            return new Table(bytes, offsetPosition + bytes.getInt(offsetPosition));
        }

        int getByte(int field, int defaultValue) {
            return findField(field) == 0 ? defaultValue : bytes.get(findField(field));
        }

        Table getTable(int field) {
            return dereference(bytes, findField(field));
        }

        List<Table> getTables(int field) {
            if (findField(field) == 0) {
                return List.of();
            }
            int start = getTable(field).position;
            return IntStream.rangeClosed(1, Objects.checkIndex(bytes.getInt(start), bytes.limit()))
                    .mapToObj(index -> dereference(bytes, start + index * Integer.BYTES))
                    .toList();
        }

        String getText(int field) {
            if (findField(field) == 0) {
                return "";
            }
            int start = getTable(field).position;
            return UTF_8.decode(bytes.slice(start + Integer.BYTES, bytes.getInt(start)))
                    .toString();
        }

        /** Returns the position of a field, or 0 if it is absent. The vtable starts with its own size and that of the table. */
        private int findField(int field) {
            int vtable = position - bytes.getInt(position);
            int entry = (2 + field) * Short.BYTES;
            int offset = entry < bytes.getChar(vtable) ? bytes.getChar(vtable + entry) : 0;
            return offset == 0 ? 0 : position + offset;
        }
    }
}
