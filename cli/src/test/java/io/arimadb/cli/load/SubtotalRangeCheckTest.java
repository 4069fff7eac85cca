package io.arimadb.cli.load;

import static io.arimadb.cli.load.LoadedFile.loadIntoNewTable;
import static io.arimadb.cli.load.LoadedFile.loadWithAdvice;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SubtotalRangeCheckTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({
        "2024-01-31, 2024-01, 2024-02-01",
        "31 Jan 2024, Jan 2024, 1 Feb 2024",
        "20240131, 202401, 20240201",
        "2024-01-31 23:00, 01/2024, 2024-02-01 00:00",
        "2024-03, 2024-Q1, 2024-04",
        "2024-01-07, 2024-W01, 2024-01-08",
        "2024-01-01 00:00 - 2024-01-01 01:00, 2024-01-01 00:00 - 2024-01-02 00:00, 2024-01-02 00:00 - 2024-01-02 01:00",
        "2024-01-31, 2024-01-01 - 2024-01-31, 2024-02-01",
        "31.01.2024 23:00, 31.01.2024 - 01.02.2024, 02.02.2024 00:00",
        "2024-01-31 23:00 - 2024-02-01 00:00, 2024-01-01 - 2024-01-31, 2024-02-01 00:00 - 2024-02-01 01:00",
        "2024-01-31 23:00, 2024-01-01 00:00 - 2024-02-01 00:00, 2024-02-01 00:00",
        "2024-01-01 - 2024-01-07, 2024-01-01 - 2024-01-28, 2024-01-29 - 2024-02-04",
        "2024-01-22 - 2024-01-28, 2024-01-01 - 2024-01-28, 2024-01-29 - 2024-02-04",
        "2024-01-01 00:00 - 01:00, 2024-01-01 00:00 - 23:59, 2024-01-01 02:00 - 03:00",
        "2024-01-01 23:00 - 00:00, 2024-01-01 00:00 - 24:00, 2024-01-02 00:00 - 01:00",
        "2024-01-01 13:45-14:00, 2024-01-01 13:00-14:00, 2024-01-01 14:00-14:15"
    })
    void refusesRangeThatContainsShorterOne(String before, String subtotal, String after) throws Exception {
        Path file = writeFile("date,v\n%s,1\n%s,30\n%s,2\n".formatted(before, subtotal, after));

        assertThatThrownBy(() -> loadIntoNewTable(file))
                .hasMessageContainingAll("line 3", subtotal, "--subtotals skip", "--subtotals keep");
        LoadedFile skipped = loadIntoNewTable(file, "--subtotals=skip");
        assertThat(skipped.rows()).hasSize(2).noneMatch(row -> row.endsWith("|30"));
        assertThat(skipped.getNotice("skipping")).contains(subtotal);
        assertThat(loadIntoNewTable(file, "--subtotals=keep").rows()).hasSize(3);
    }

    @Test
    void findsSubtotalInTimeOfDayColumn() throws Exception {
        Path file = writeFile("date,hours,v\n2024-01-01,00 - 24,1\n2024-01-01,00 - 01,0\n2024-01-01,01 - 02,1\n");

        loadWithAdvice(file, "--time-of-day-column=hours").assertIsSeries("2024-01-01T00:00", 60, 2);
    }

    @Test
    void skipsFinalMonthlyTotalWithEitherOption() throws Exception {
        Path file = writeFile("date,v\n2024-01-01,1\n2024-01-02,2\n2024-01-03,4\n2024-01,7\n");

        assertThat(loadIntoNewTable(file, "--last-row=total").rows()).hasSize(3);
        assertThat(loadIntoNewTable(file, "--subtotals=skip").rows()).hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "2024-01-05;2024-01-06 - 2024-01-07;2024-01-08",
                "2024-01-05 - 2024-01-07;2024-01-08 - 2024-03-31;2024-04-01 - 2024-04-30",
                "2024-01-05 - 2024-01-06;2024-01-06 - 2024-02-01;2024-02-01 - 2024-02-02",
                "2024-01;2024-02;2024-03-01;2024-03-02",
                "2024-01-01 00:00 - 24:00;2024-01-01 00:00 - 24:00;2024-01-02 00:00 - 24:00",
                "2024-10-27 02:00 - 02:30;2024-10-27 02:30 - 02:00;2024-10-27 02:00 - 02:30;2024-10-27 02:30 - 03:00",
                "2024-10-27 01:00 - 02:00;2024-10-27 02:00 - 02:00;2024-10-27 02:00 - 03:00",
                "2024-01-01;2024-01-01 01:00;2024-01-01 02:00"
            })
    void acceptsRangesThatAreNotNested(String times) throws Exception {
        String rows = times.replace(";", ",0\n") + ",0\n";

        assertThat(loadIntoNewTable(writeFile("date,v\n" + rows)).rows())
                .hasSize((int) rows.lines().count());
    }

    private Path writeFile(String content) throws IOException {
        return Files.writeString(directory.resolve("data.csv"), content);
    }
}
