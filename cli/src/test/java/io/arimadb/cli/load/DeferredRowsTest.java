package io.arimadb.cli.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeferredRowsTest {
    private static final int METER_COUNT = 3000;
    private static final ZoneId ZONE = ZoneId.of("Europe/London");

    @TempDir
    Path directory;

    /** The deferred rows exceed the heap's share of their buffer, and one output part. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void spilledRowsKeepTheirCellsAndInstants(boolean hasPeriods) throws Exception {
        List<String> lines = new ArrayList<>(List.of("meter,ts,period,note"));
        List<String> expectedRows = new ArrayList<>();
        for (int period = 1; period <= 10; period++) {
            Instant start = Instant.parse("2024-10-26T23:00:00Z").plusSeconds(1800L * (period - 1));
            ZonedDateTime localStart = start.atZone(ZONE);
            for (int meter = 0; meter < METER_COUNT; meter++) {
                String note = meter % 3 == 0 ? " é" + "x".repeat(meter % 200) : "n";
                lines.add("M%d,%s,%d,%s"
                        .formatted(
                                meter,
                                hasPeriods ? localStart.toLocalDate() : localStart.toLocalDateTime(),
                                period,
                                note));
                expectedRows.add("M%d|%s|%d|%s"
                        .formatted(meter, start.toString().replace('T', ' ').replace("Z", "+00"), period, note));
            }
        }
        String options = "--time-zone=" + ZONE
                + (hasPeriods ? " --period-column=period --period-minutes=30 --period-numbering=elapsed" : "");

        LoadedFile file = LoadedFile.loadWithSeriesColumns(
                null, List.of(0), Files.write(directory.resolve("day.csv"), lines), options.split(" "));

        assertThat(file.rows().stream().sorted().toList())
                .isEqualTo(expectedRows.stream().sorted().toList());
    }
}
