package io.arimadb.cli.load;

import static io.arimadb.cli.load.LoadedFile.loadIntoNewTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SecondaryTimeParserTest {
    private static final ZoneId ZONE = ZoneId.of("America/New_York");
    private static final String ZONE_OPTION = "--time-zone=" + ZONE;
    private static final Instant TRANSITION = Instant.parse("2024-11-03T06:00:00Z");

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({
        "15, 15, after, false",
        "60, 60, after, false",
        "15, 15, after, true",
        "60, 60, after, true",
        "15, -15, before, false",
        "60, -60, before, false",
        "30, 0, same, false"
    })
    void repeatedTimeNeedsOption(int stepMinutes, int distanceMinutes, String occurrence, boolean endsOnOldClock)
            throws Exception {
        List<String> lines = new ArrayList<>(List.of("time,other"));
        List<String> expectedRows = new ArrayList<>();
        for (int minute = -240; minute < 240; minute += stepMinutes) {
            Instant time = TRANSITION.plusSeconds(60L * minute);
            Instant other = time.plusSeconds(60L * distanceMinutes);
            lines.add(LocalDateTime.ofInstant(time, ZONE) + ","
                    + LocalDateTime.ofInstant(other, ZONE)
                            .plusHours(endsOnOldClock && other.equals(TRANSITION) ? 1 : 0));
            expectedRows.add("%1$tF %1$tT+00|%2$tF %2$tT+00"
                    .formatted(time.atOffset(ZoneOffset.UTC), other.atOffset(ZoneOffset.UTC)));
        }
        Path file = Files.write(directory.resolve("data.csv"), lines);

        assertThatThrownBy(() -> loadIntoNewTable(file, ZONE_OPTION, "--time-column=time"))
                .hasMessageContainingAll("column \"other\"", "--occurrence other=after");
        assertThat(loadIntoNewTable(file, ZONE_OPTION, "--time-column=time", "--occurrence=other=" + occurrence)
                        .rows())
                .containsExactlyInAnyOrderElementsOf(expectedRows);
    }

    @Test
    void lookupTableTakesAFixedOccurrence() throws Exception {
        Path file = writeLookupFile("2024-11-03 01:30");

        assertThatThrownBy(() -> loadIntoNewTable(file, ZONE_OPTION, "--lookup", "--occurrence=installed=after"))
                .hasMessageContaining("fits neither");
        assertThat(loadIntoNewTable(file, ZONE_OPTION, "--lookup", "--occurrence=installed=first")
                        .rows())
                .containsExactly("2024-11-03 05:30:00+00");
        assertThat(loadIntoNewTable(file, ZONE_OPTION, "--lookup", "--occurrence=installed=second")
                        .rows())
                .containsExactly("2024-11-03 06:30:00+00");
    }

    @Test
    void refusesSkippedTimeButNotTheEndOfAnInterval() throws Exception {
        assertThatThrownBy(() -> loadIntoNewTable(writeLookupFile("2024-03-10 02:30"), ZONE_OPTION, "--lookup"))
                .hasMessageContainingAll("line 2", "clocks skip this time");
        assertThat(loadIntoNewTable(writeLookupFile("2024-03-10 02:00"), ZONE_OPTION, "--lookup")
                        .rows())
                .containsExactly("2024-03-10 07:00:00+00");
    }

    private Path writeLookupFile(String time) throws IOException {
        return Files.writeString(directory.resolve("data.csv"), "installed\n" + time + "\n");
    }
}
