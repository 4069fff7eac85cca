package io.arimadb.cli.load;

import static io.arimadb.cli.load.LoadedFile.loadIntoNewTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FinalZeroCheckTest {
    @Test
    void acceptsPriceBesideTwoLabels(@TempDir Path directory) throws Exception {
        Path file = Files.writeString(
                directory.resolve("data.csv"),
                "ts,zone,tariff,price,mw\n1,N,a,0.30,1\n1,N,b,0.25,2\n1,S,a,0.32,3\n2,N,a,0.30,4\n2,N,b,0.25,5\n2,S,a,0.32,6");
        assertThat(loadIntoNewTable(file).rows()).hasSize(6).contains("1|N|a|0.3|1");
    }

    @Test
    void acceptsLatitudeThatAloneSeparatesSeries(@TempDir Path directory) throws Exception {
        Path file = Files.writeString(
                directory.resolve("data.csv"),
                "ts,lat,lon,temp\n1,52.50,13.25,1\n1,52.75,13.25,2\n2,52.50,13.25,4\n2,52.75,13.25,5");
        assertThat(loadIntoNewTable(file).rows()).hasSize(4);
    }

    @Test
    void refusesEqualIdentifiersAmongChangingFeedersBesideRecordNames(@TempDir Path directory) throws Exception {
        Path file = Files.writeString(
                directory.resolve("data.csv"), "ts,record,feeder,mw\n1,r1,1.1,5\n1,r2,1.10,6\n2,r3,1.2,7\n2,r4,1.3,9");
        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContaining("identifiers could become equal");
    }

    @ParameterizedTest
    @ValueSource(doubles = {1, 0.3})
    void refusesIdentifierBesideQuantizedReadings(double reportProbability, @TempDir Path directory) throws Exception {
        Path file = writeReadings(directory, "feeder", reportProbability, (_, series) -> "1." + (10 + series));
        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContaining("identifiers could become equal");
        assertThat(LoadedFile.loadWithAdvice(file).rows()).anyMatch(row -> row.contains("|1.10|"));
    }

    @ParameterizedTest
    @ValueSource(doubles = {1, 0.3})
    void acceptsChangingPriceBesideLabelsAndQuantizedReadings(double reportProbability, @TempDir Path directory)
            throws Exception {
        Path file = writeReadings(
                directory,
                "zone,tariff,price",
                reportProbability,
                (time, series) -> "Z%d,%d,0.%d".formatted(series / 2, series % 2, 30 + (time + series) % 30));
        assertThat(loadIntoNewTable(file).rows())
                .hasSize(Files.readAllLines(file).size() - 1);
    }

    @ParameterizedTest
    @ValueSource(doubles = {1, 0.3})
    void refusesIdentifierBesideDisjointReadings(double reportProbability, @TempDir Path directory) throws Exception {
        Path file = writeReadings(
                directory,
                "feeder,load",
                reportProbability,
                (time, series) -> "1.%d,%d".formatted(10 + series, 10 * series + time % 3));
        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContaining("identifiers could become equal");
        assertThat(LoadedFile.loadWithAdvice(file).rows()).anyMatch(row -> row.contains("|1.10|"));
    }

    @ParameterizedTest
    @ValueSource(doubles = {1, 0.3})
    void acceptsDisjointReadingsOfNumberedMeters(double reportProbability, @TempDir Path directory) throws Exception {
        Path file = writeReadings(
                directory,
                "meter,load",
                reportProbability,
                (time, series) -> "%d,%d.%d".formatted(100 + series, series, 10 + time % 3));
        assertThat(loadIntoNewTable(file).rows())
                .hasSize(Files.readAllLines(file).size() - 1);
    }

    @Test
    void refusesIdentifierBesideNearlyConstantReadings(@TempDir Path directory) throws Exception {
        Path file = Files.writeString(
                directory.resolve("data.csv"), "ts,feeder,load\n1,1.10,4\n1,1.11,12\n2,1.10,4\n2,1.11,13");
        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContaining("identifiers could become equal");
    }

    /** The file has the same form as one of constant prices, so the column's type decides. */
    @Test
    void identifierOfUnknownNameBesideConstantReadingsNeedsTextType(@TempDir Path directory) throws Exception {
        Path file = writeReadings(
                directory, "bay,capacity", 1, (_, series) -> "1.%d,%d".formatted(10 + series, 100 + series));
        assertThat(loadIntoNewTable(file).rows().getFirst()).startsWith("0|1.1|100|");
        assertThat(loadIntoNewTable(file, "--column-type=bay=text").rows().getFirst())
                .startsWith("0|1.10|100|");
    }

    @ParameterizedTest
    @ValueSource(strings = {"feeder", "Circuit", "bay_id", "bayId", "Meter No"})
    void refusesSingleSeriesInColumnNamedLikeIdentifier(String name, @TempDir Path directory) throws Exception {
        Path file = writeSingleSeries(directory, name);
        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContaining("identifiers could become equal");
        assertThat(LoadedFile.loadWithAdvice(file).rows()).contains("1|1.10|5");
    }

    @ParameterizedTest
    @ValueSource(strings = {"price", "bid", "BID", "grid", "meter", "feeder_mw", "NO"})
    void acceptsConstantReadingOfSingleSeries(String name, @TempDir Path directory) throws Exception {
        assertThat(loadIntoNewTable(writeSingleSeries(directory, name)).rows()).contains("1|1.1|5");
    }

    @Test
    void acceptsChangingReadingsInColumnNamedLikeIdentifier(@TempDir Path directory) throws Exception {
        Path file = Files.writeString(
                directory.resolve("data.csv"), "ts,feeder,solar\n1,1.10,5\n2,1.25,6\n3,1.10,7\n4,1.30,9");
        assertThat(loadIntoNewTable(file).rows()).hasSize(4);
    }

    @ParameterizedTest
    @ValueSource(strings = {"load,bay", "meter,feeder", "meter,bay", "contract,bay", "bay,meter", "bay,load"})
    void refusesIdentifierBesideDisjointReadingsInEitherOrder(String names, @TempDir Path directory) throws Exception {
        String format = names.startsWith("bay") ? "1.%d,%d" : "%2$d,1.%1$d";
        Path file = writeReadings(
                directory, names, 1, (time, series) -> format.formatted(10 + series, 10 * series + time % 3));
        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContaining("identifiers could become equal");
    }

    @Test
    void refusesIdentifierBesideConstantReadings(@TempDir Path directory) throws Exception {
        Path file = writeReadings(
                directory, "feeder,capacity", 1, (_, series) -> "1.%d,%d".formatted(10 + series, 100 + series));
        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContaining("identifiers could become equal");
    }

    @Test
    void tariffBesideExchangedMeterNeedsColumnType(@TempDir Path directory) throws Exception {
        Path file = writeReadings(
                directory,
                "meter,tariff",
                1,
                (time, series) -> "%d,0.%d".formatted(series == 0 && time > 24 ? 150 : 100 + series, 10 + series));
        assertThat(loadAsReadings(file).rows()).hasSize(48 * 30).anyMatch(row -> row.startsWith("0|100|0.1|"));
    }

    @Test
    void acceptsTariffBesideChangingMeterIds(@TempDir Path directory) throws Exception {
        Path file = writeReadings(
                directory,
                "meter_id,tariff",
                1,
                (time, series) -> "%d,0.%d".formatted(10 * series + time / 24, 10 + series));
        assertThat(loadIntoNewTable(file).rows()).hasSize(48 * 30);
    }

    @Test
    void recurringReadingsNamedCircuitNeedColumnType(@TempDir Path directory) throws Exception {
        Path file = writeReadings(
                directory, "house,circuit", 1, (time, series) -> "h%d,%d.%d".formatted(series, series, 10 + time % 3));
        assertThat(loadAsReadings(file).rows()).hasSize(48 * 30).anyMatch(row -> row.startsWith("0|h1|1.1|"));
    }

    /** Loads a file that is refused at first, with the option that the error advises for readings. */
    private static LoadedFile loadAsReadings(Path file) throws Exception {
        String message = catchThrowable(() -> loadIntoNewTable(file)).getMessage();
        return loadIntoNewTable(file, LoadedFile.extractOptions(message, "for readings, pass "));
    }

    private static Path writeSingleSeries(Path directory, String columnName) throws Exception {
        return Files.writeString(
                directory.resolve("data.csv"), "ts," + columnName + ",mw\n1,1.10,5\n2,1.10,6\n3,1.10,7\n4,1.10,9");
    }

    /** Writes 48 times of 30 series. {@code labelFunction} receives the indexes of the time and the series. */
    private static Path writeReadings(
            Path directory,
            String labelNames,
            double reportProbability,
            BiFunction<Integer, Integer, String> labelFunction)
            throws Exception {
        Random random = new Random(1);
        List<String> lines = new ArrayList<>(List.of("ts," + labelNames + ",volts,amps,pf,hz"));
        for (int time = 0; time < 48; time++) {
            for (int series = 0; series < 30; series++) {
                if (random.nextDouble() < reportProbability) {
                    lines.add("%d,%s,%d,%d,%d,%d"
                            .formatted(
                                    time,
                                    labelFunction.apply(time, series),
                                    random.nextInt(210, 250),
                                    random.nextInt(10, 50),
                                    random.nextInt(60, 100),
                                    random.nextInt(4980, 5020)));
                }
            }
        }
        return Files.write(directory.resolve("data.csv"), lines);
    }
}
