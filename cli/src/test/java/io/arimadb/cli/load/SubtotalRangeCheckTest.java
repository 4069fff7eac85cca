package io.arimadb.cli.load;

import static io.arimadb.cli.load.LoadedFile.loadIntoNewTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SubtotalRangeCheckTest {
    @ParameterizedTest
    @CsvSource({"' - 2024-01-01 ', 23:59", "' - ', 23:59", "' - ', 24:00"})
    void refusesRangeToEndOfDayOnlyBesideShorterRange(String separator, String endTime, @TempDir Path directory)
            throws Exception {
        String subtotal = "2024-01-01 00:00" + separator + endTime + ",3";
        Path file = Files.write(
                directory.resolve("data.csv"),
                List.of(
                        "time,v",
                        "2024-01-01 00:00" + separator + "01:00,1",
                        "2024-01-01 01:00" + separator + "02:00,2",
                        subtotal,
                        "2024-01-01 02:00" + separator + "03:00,5"));
        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContainingAll("line 4", "subtotal");

        Files.write(file, List.of("time,v", subtotal, subtotal, subtotal.replace("01-01", "01-02")));
        assertThat(loadIntoNewTable(file).rows()).hasSize(3);
    }
}
