package io.arimadb.cli.load;

import static io.arimadb.cli.load.LoadedFile.loadIntoNewTable;
import static io.arimadb.cli.load.LoadedFile.loadIntoTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.cli.client.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Appends of files that are too short for a date to repeat. */
class ShortAppendTest {
    @TempDir
    Path directory;

    @Test
    void refusesTimesOfDayOnBothSidesOfMidnight() throws Exception {
        Path file = writeFile("Date,Time,v\n2024-03-01,23:00,77\n2024-03-02,00:00,78\n");
        var schema = loadIntoNewTable(file, "--time-of-day-column=Time").schema();

        assertThatThrownBy(() -> loadIntoTable(schema, file)).hasMessageContaining("--time-of-day-column");
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/loader/hour-column-dropped.md", withExceptions = InvalidInputException.class)
    void acceptsMidnightTimestampBesideItsPeriod() throws Exception {
        String header = "SETTLEMENTDATE,PERIOD,v\n";
        var schema = loadIntoNewTable(writeFile(header + "2024-03-01 23:30:00,47,1.5\n"))
                .schema();

        assertThat(loadIntoTable(schema, writeFile(header + "2024-03-02 00:00:00,48,1.5\n"))
                        .rows())
                .hasSize(1);
    }

    private Path writeFile(String text) throws IOException {
        return Files.writeString(directory.resolve("data.csv"), text);
    }
}
