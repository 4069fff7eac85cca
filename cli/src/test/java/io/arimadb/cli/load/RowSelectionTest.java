package io.arimadb.cli.load;

import static io.arimadb.cli.load.LoadedFile.loadIntoNewTable;
import static io.arimadb.cli.load.LoadedFile.loadWithAdvice;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which rows of a file are readings, and which date each belongs to. */
class RowSelectionTest {
    private static final LocalDateTime START = LocalDateTime.parse("2024-01-13T00:00");

    @TempDir
    Path directory;

    @Test
    void acceptsAnyValueOfRepeatedWhere() throws Exception {
        Path file = writeFile("ts,tariff,site,v", List.of("1,day,x,5", "2,a=b,x,6", "3,night,x,7", "4,day,y,8"));
        assertThat(loadIntoNewTable(file, "--where=tariff=day", "--where=Tariff=a=b", "--where=site=x")
                        .rows())
                .containsExactly("1|day|x|5", "2|a=b|x|6");
        assertThatThrownBy(() -> loadIntoNewTable(file, "--where=tariff")).hasMessageContaining("COLUMN=VALUE");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ts,zone,price,mw", "Zone,TS,MW,Price", "Zeit,Gebiet,Preis,Leistung"})
    void whereDoesNotHideAnotherHeader(String secondHeader) throws Exception {
        Path file = writeFile("ts,zone,mw,price", List.of("1,N,900,40", "1,S,800,40", secondHeader, "2,N,40,900"));
        assertThatThrownBy(() -> loadIntoNewTable(file, "--where=zone=N"))
                .hasMessageContainingAll("line 4", "another header");
    }

    @Test
    void whereSkipsEqualHeadersSubtotalsAndLabelsThatNameColumns() throws Exception {
        String header = "ts,zone,unit,mw";
        Path file = writeFile(
                header, List.of("1,N,MW,9", "1,zone,MW,8", "Total,,MW,17", header, "\uFEFF" + header, "2,N,MW,7"));
        assertThat(loadIntoNewTable(file, "--where=zone=N").rows()).containsExactly("1|N|MW|9", "2|N|MW|7");
    }

    @ParameterizedTest
    @CsvSource({
        "true, 60, 72, false",
        "true, 60, 24, false",
        "true, 30, 48, true",
        "false, 15, 250, true",
        "false, 1, 2000, false"
    })
    void refusesMidnightThatEndsItsDate(boolean hasTimeOfDayColumn, int stepMinutes, int rowCount, boolean isReversed)
            throws Exception {
        List<String> lines = IntStream.range(0, rowCount)
                .mapToObj(index -> {
                    LocalDateTime end = START.plusMinutes((index + 1L) * stepMinutes);
                    return end.minusNanos(1).toLocalDate() + (hasTimeOfDayColumn ? "," : " ") + end.toLocalTime() + ","
                            + index;
                })
                .toList();
        Path file = writeFile(hasTimeOfDayColumn ? "Date,Time,v" : "time,v", isReversed ? lines.reversed() : lines);
        String options = hasTimeOfDayColumn ? "--time-of-day-column=Time" : "--time-column=time";
        loadWithAdvice(file, options)
                .assertIsSeries(START.plusMinutes(stepMinutes).toString(), stepMinutes, rowCount);
        LoadedFile asWritten = loadIntoNewTable(file, options, "--midnight=start");
        assertThat(asWritten.rows()).map(asWritten::getTime).contains(START);
    }

    @Test
    void acceptsSeriesThatRestartsAtMidnight() throws Exception {
        List<String> lines = IntStream.range(0, 48)
                .mapToObj(index -> START.plusHours(index % 24) + (index < 24 ? ",A," : ",B,") + index)
                .toList();
        assertThat(loadIntoNewTable(writeFile("time,zone,v", lines)).rows()).hasSize(48);
    }

    /** The longer file has several parts. */
    @ParameterizedTest
    @CsvSource({"6, 0, --time-column=from", "6, 5, --time-column=from", "100000, 0, --time-zone=Europe/London"})
    void skipsTotalThatHasTimeOnlyOnRequest(int rowCount, int totalIndex, String option) throws Exception {
        ZoneId zone = ZoneId.of(option.contains("zone") ? "Europe/London" : "UTC");
        List<String> lines = new ArrayList<>(IntStream.range(0, rowCount)
                .mapToObj(index ->
                        LocalDateTime.ofInstant(START.plusHours(index).toInstant(ZoneOffset.UTC), zone) + "," + index)
                .toList());
        lines.add(START.plusHours(totalIndex) + "," + rowCount * (rowCount - 1L) / 2);
        Path file = writeFile("from,kwh", lines);
        assertThatThrownBy(() -> loadIntoNewTable(file, option))
                .hasMessageContainingAll("line " + (rowCount + 2), "--last-row reading");
        assertThat(loadIntoNewTable(file, option, "--last-row=reading").rows()).hasSize(rowCount + 1);

        LoadedFile loaded = loadWithAdvice(file, option);
        loaded.assertIsSeries(START.toString(), 60, rowCount);
        assertThat(loaded.getNotice("skipping the total")).contains("line " + (rowCount + 2));
    }

    @ParameterizedTest
    @CsvSource({"5, 15", "1, 14"})
    void keepsLastRowWithNewTimeOrOtherValue(int key, int value) throws Exception {
        Path file = writeFile("ts,v", List.of("1,1", "2,2", "3,4", "4,8", key + "," + value));
        assertThat(loadIntoNewTable(file).rows()).hasSize(5);
    }

    private Path writeFile(String header, List<String> lines) throws IOException {
        return Files.writeString(directory.resolve("data.csv"), header + "\n" + String.join("\n", lines));
    }
}
