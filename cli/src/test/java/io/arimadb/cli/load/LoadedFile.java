package io.arimadb.cli.load;

import io.arimadb.cli.Main;
import io.arimadb.sql.type.ColumnTypes;
import io.arimadb.sql.type.PgType;
import io.arimadb.storage.TableSchema;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The schema and the rows that {@code load} would send for one file. Values are formatted as PostgreSQL does. */
record LoadedFile(TableSchema schema, List<String> rows, List<String> notices) {
    static LoadedFile loadIntoNewTable(Path path, String... arguments) throws Exception {
        return loadIntoTable(null, path, arguments);
    }

    static LoadedFile loadIntoTable(TableSchema existingSchema, Path path, String... arguments) throws Exception {
        LoadOptions options = new LoadOptions();
        Main.createCommandLine(options).parseArgs(arguments);
        options.validate();
        Set<String> notices = new LinkedHashSet<>();
        SourceFile file = SourceFile.open(path, options, List.of(), existingSchema, notices::add);
        TableSchema schema = existingSchema == null ? SchemaInference.inferSchema(file) : existingSchema;
        LoadedFile result = new LoadedFile(schema, new ArrayList<>(), new ArrayList<>());
        RowEncoder encoder = new RowEncoder(file, schema);
        ParallelEncoder.encodeFiles("Test", List.of(encoder), (_, rows) -> result.decodeRows(rows.getBytes()));
        result.notices.addAll(notices);
        return result;
    }

    private void decodeRows(ByteBuffer bytes) {
        while (bytes.hasRemaining()) {
            String[] values = new String[bytes.getShort()];
            for (int index = 0; index < values.length; index++) {
                PgType type = ColumnTypes.toPgType(schema.columns().get(index).type());
                int length = bytes.getInt();
                values[index] = length < 0
                        ? "NULL"
                        : type.formatText(type.decodeBinary(bytes.slice(bytes.position(), length)), ZoneOffset.UTC);
                bytes.position(bytes.position() + Math.max(0, length));
            }
            rows.add(String.join("|", values));
        }
    }
}
