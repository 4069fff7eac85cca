package io.arimadb.cli.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.cli.client.InvalidInputException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A final blank line makes a file irregular, so that it is encoded row by row. Without it, the same file is encoded by column. */
class ColumnEncodingTest {
    private static final List<String> TIME_PATTERNS =
            List.of("uuuu-MM-dd HH:mm:ss", "uuuu-MM-dd'T'HH:mm", "uuuu-MM-dd'T'HH:mm:ssxxx", "dd.MM.uuuu HH:mm");
    private static final List<String> RARE_VALUES =
            List.of("", "NA", "-999", "1e3", "007", "oops", "\"1,204.5\"", "\"2.5\"", " 3 ");
    private static final List<String> OPTIONS = List.of(
            "--null=-999",
            "--time-zone=Europe/Berlin",
            "--time-zone=UTC",
            "--midnight=end",
            "--column-type=count=integer",
            "--column-type=kwh=real");

    @TempDir
    Path directory;

    @Test
    void givesTheSameRowsNoticesAndErrors() throws Exception {
        Random random = new Random(1);
        int loadedCount = 0;
        for (int trial = 0; trial < 150; trial++) {
            DateTimeFormatter format =
                    DateTimeFormatter.ofPattern(TIME_PATTERNS.get(random.nextInt(TIME_PATTERNS.size())));
            ZonedDateTime start = ZonedDateTime.of(2024, 10, 26, 14, 0, 0, 0, ZoneId.of("Europe/Berlin"));
            StringBuilder text = new StringBuilder("meter,ts,kwh,count\n");
            for (int row = 0; row < 60; row++) {
                String value = random.nextInt(100) == 0
                        ? RARE_VALUES.get(random.nextInt(RARE_VALUES.size()))
                        : Double.toString(random.nextInt(900) / 8.0);
                text.append("m%d,%s,%s,%d\n"
                        .formatted(row % 2, start.plusHours(row / 2).format(format), value, random.nextInt(9)));
            }
            String option = OPTIONS.get(random.nextInt(OPTIONS.size()));
            List<Integer> seriesColumns = random.nextInt(4) > 0 ? List.of(0) : List.of();

            Object outcome = loadText(text.toString(), seriesColumns, option);
            assertThat(outcome).as("%s %s", option, text).isEqualTo(loadText(text + "\n", seriesColumns, option));
            loadedCount += outcome instanceof LoadedFile ? 1 : 0;
        }
        assertThat(loadedCount).isBetween(100, 149);
    }

    /** Returns the loaded file, or the message of its refusal. */
    private Object loadText(String text, List<Integer> seriesColumns, String option) throws Exception {
        try {
            return LoadedFile.loadWithSeriesColumns(
                    null,
                    seriesColumns,
                    Files.writeString(directory.resolve("data.csv"), text),
                    option,
                    "--delimiter=,");
        } catch (InvalidInputException e) {
            return e.getMessage();
        }
    }
}
