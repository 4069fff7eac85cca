package io.arimadb.sql.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.sql.pgcatalog.base.BaseViews;
import io.arimadb.sql.query.duckdb.EmbeddedDatabase;
import io.arimadb.sql.query.duckdb.ResultCursor;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpillIntegrityTest {
    @TempDir
    Path spillDirectory;

    /** The table has 1.1 GB, so a tenth of it is spilled. */
    @Test
    void corruptSpillFileFailsTheQuery() throws IOException {
        try (EmbeddedDatabase database =
                new EmbeddedDatabase(List.of(), "", BaseViews::describeBaseView, spillDirectory.toString())) {
            executeQuery(database, "CREATE TABLE hashes AS SELECT hash(i) AS h FROM range(140000000) t(i)");
            try (Stream<Path> stream = Files.list(spillDirectory)) {
                List<Path> paths = stream.toList();
                assertThat(paths).isNotEmpty();
                for (Path path : paths) {
                    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
                        file.seek(file.length() / 2 + 4096);
                        file.writeLong(1);
                    }
                }
            }

            assertThatExceptionOfType(ArimadbException.class)
                    .isThrownBy(() -> executeQuery(database, "SELECT bit_xor(h)::text FROM hashes"))
                    .matches(error -> error.getCode() == ErrorCode.DATA_CORRUPTED);
        }
    }

    /** One hash table for these groups would exceed the memory limit while it doubles. */
    @Test
    void countsMoreGroupsThanOneHashTableHolds() {
        try (EmbeddedDatabase database =
                        new EmbeddedDatabase(List.of(), "", BaseViews::describeBaseView, spillDirectory.toString());
                ResultCursor cursor = database.executeQuery(
                        "SELECT count(*) FROM (SELECT i * 3 FROM range(24000000) t(i) EXCEPT SELECT 3)",
                        _ -> null,
                        BaseViews::describeBaseView,
                        ZoneOffset.UTC)) {
            assertThat(cursor.next()).isTrue();
            assertThat(cursor.getValue(0)).isEqualTo(23_999_999L);
        }
    }

    private static void executeQuery(EmbeddedDatabase database, String sql) {
        try (ResultCursor cursor = database.executeQuery(sql, _ -> null, BaseViews::describeBaseView, ZoneOffset.UTC)) {
            cursor.fillBuffer();
        }
    }
}
