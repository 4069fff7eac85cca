package io.arimadb.cli.load;

import static io.arimadb.cli.load.LoadedFile.loadIntoNewTable;
import static io.arimadb.cli.load.LoadedFile.loadWithAdvice;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Loads the files in ../shared, with the options given and then those that the error advises. Skips without them. */
class SharedFilesTest {
    private static final Path SHARED_DIRECTORY = Path.of("../../shared");

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            cases/files/compact_dates.csv             | false | 40    | 2031-01-20T00:00 | 1440 |
            cases/files/serial_dates.csv              | true  | 20    | 2031-01-12T00:00 | 1440 |
            cases/files/clock_range.csv               | false | 14    | 2031-01-14T00:00 | 60   |
            cases/files/semicolon_thousands_comma.csv | true  | 30    | 2031-01-14T00:00 | 60   |
            cases/files/date_and_hour_number.csv      | true  | 48    | 2031-01-14T00:00 | 60   |
            cases/files/one_row_per_day.csv           | true  | 120   | 2031-01-10T00:00 | 60   |
            cases/files/year_month_day_hour.csv       | false | 30    | 2031-01-14T00:00 | 60   |
            cases/files/mostly_missing_marker.csv     | true  | 30    | 2031-01-14T00:00 | 60   |
            cases/files/units_in_cells.csv            | true  | 30    | 2031-01-14T00:00 | 60   |
            cases/files/repeated_local_hour.csv       | false | 26    | 2024-11-02T18:00 | 60   | --time-zone=America/New_York
            cases/files/two_zones.csv                 | false | 24    | 2031-01-14T00:00 | 60   | --where=zone=B
            cases/files/time_range.csv                | false | 30    | 2031-01-14T00:00 | 60   |
            cases/files/hour_ending_dst_suffix.csv    | false | 25    | 2024-11-03T06:00 | 60   | --time-zone=America/Chicago --date-order=mdy
            cases/files/zone_abbreviation.csv         | false | 26    | 2024-11-02T18:00 | 60   |
            cases/files/hour_02x.csv                  | true  | 25    | 2024-11-03T04:00 | 60   | --time-zone=America/New_York
            cases/files/hour_skipped.csv              | true  | 23    | 2024-03-10T05:00 | 60   | --time-zone=America/New_York
            cases/files/footer_note.tsv               | false | 30    | 2031-01-14T00:00 | 60   |
            cases/files/long_header.csv               | false | 30    | 2031-01-14T00:00 | 60   |
            cases/files/nan_value.csv                 | false | 30    | 2031-01-14T00:00 | 60   |
            cases/files/workbook.xlsx                 | false | 30    | 2031-01-14T00:00 | 60   |
            cases/files/semicolon_month_name.csv      | true  | 30    | 2031-01-14T00:00 | 60   |
            data/taylor.csv                           | false | 4032  | 2000-06-05T00:00 | 30   |
            data/vic_elec.csv                         | false | 52608 | 2011-12-31T13:00 | 30   |
            data/demanddata_2024.csv                  | true  | 17568 | 2024-01-01T00:00 | 30   | --time-zone=Europe/London
            data/PUB_Demand_2003.csv                  | true  | 8760  | 2003-01-01T00:00 | 60   |
            data/PRICE_AND_DEMAND_201801_NSW1.csv     | false | 1488  | 2018-01-01T00:30 | 30   |
            """)
    void loadsRegularSeries(
            String name, boolean needsAdvice, int rowCount, LocalDateTime firstTime, long stepMinutes, String options)
            throws Exception {
        Path file = SHARED_DIRECTORY.resolve(name);
        assumeTrue(Files.exists(file), file + " is absent");
        String[] arguments = options == null ? new String[0] : options.split(" ", -1);
        LoadedFile loaded = needsAdvice ? loadWithAdvice(file, arguments) : loadIntoNewTable(file, arguments);
        assertThat(loaded.rows().stream().map(loaded::getTime).sorted().toList())
                .isEqualTo(IntStream.range(0, rowCount)
                        .mapToObj(index -> firstTime.plusMinutes(index * stepMinutes))
                        .toList());
    }
}
