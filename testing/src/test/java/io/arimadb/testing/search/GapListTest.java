package io.arimadb.testing.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.model.readings.Readings;
import io.arimadb.testing.ProcessCluster;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code arima_gaps} finds the planted defects wherever the chunk boundaries fall. */
@Tag("process")
class GapListTest {
    private static final long STEP = 100;

    @ParameterizedTest
    @ValueSource(ints = {8, 500})
    void listsThePlantedDefectsInAnyChunks(int chunkRows) throws Exception {
        Random random = new Random(1);
        LongStream.Builder times = LongStream.builder();
        List<String> expectedRows = new ArrayList<>();
        for (long time = 0; time < 3000 * STEP; time += STEP) {
            times.add(time);
            int count = 1 + random.nextInt(12);
            switch (random.nextInt(60)) {
                case 0, 1 -> {
                    expectedRows.add("gap %d %d %d 0".formatted(time + STEP, time + count * STEP, count));
                    time += count * STEP;
                }
                case 2 -> {
                    expectedRows.add("duplicate %d %d 0 %d".formatted(time, time, count + 1));
                    for (int i = 0; i < count; i++) {
                        times.add(time);
                    }
                }
                // A row off the grid, beside a punctual one, is no defect.
                case 3 -> times.add(time + 7);
                default -> {}
            }
        }
        long[] keys = times.build().toArray();
        long lastKey = keys[keys.length - 1];
        expectedRows.removeIf(row -> Long.parseLong(row.split(" ", -1)[1]) > lastKey);
        try (var cluster = ProcessCluster.start(1, 2, chunkRows);
                var session = new SearchSession(cluster.connect(), "readings")) {
            session.loadShuffled(new Readings(keys, random.doubles(keys.length).toArray(), keys.length), 1);

            assertThat(listDefects(session, "NULL")).hasSizeGreaterThan(100).isEqualTo(expectedRows);
            assertThat(listDefects(session, "37")).isEqualTo(expectedRows.subList(0, 37));
        }
    }

    private static List<String> listDefects(SearchSession session, String maxRows) throws SQLException {
        List<String> rows = new ArrayList<>();
        try (var statement = session.connection().createStatement()) {
            ResultSet result = statement.executeQuery("""
                    SELECT concat_ws(' ', kind, first_time, last_time, missing_count, reading_count)
                    FROM arima_gaps('%s', 'value', max_rows => %s)""".formatted(session.table(), maxRows));
            while (result.next()) {
                rows.add(result.getString(1));
            }
        }
        return rows;
    }
}
