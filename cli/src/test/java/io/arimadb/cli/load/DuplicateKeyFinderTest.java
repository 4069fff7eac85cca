package io.arimadb.cli.load;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DuplicateKeyFinderTest {
    @Test
    void shortSecondSeriesGetsANotice(@TempDir Path directory) throws Exception {
        String firstSeries = LongStream.range(0, 50_000)
                .mapToObj("%d,north,1.5\n"::formatted)
                .collect(joining("", "ts,zone,load\n", ""));
        Path file = Files.writeString(directory.resolve("data.csv"), firstSeries);
        assertThat(LoadedFile.loadIntoNewTable(file).notices()).noneMatch(notice -> notice.contains("same time"));

        Files.writeString(file, firstSeries + "1234,south,2.5\n");
        assertThat(LoadedFile.loadIntoNewTable(file).getNotice("same time")).contains("1234", "--where");
    }

    @ParameterizedTest
    @CsvSource({"2097151, 1", "10000000, 200"})
    void findsOneDuplicateUpToTheLimitAndAFewBeyondIt(long keyCount, int duplicateCount) {
        DuplicateKeyFinder finder = new DuplicateKeyFinder();
        LongStream.range(0, keyCount).forEach(finder::addKey);
        assertThat(finder.findDuplicateKey()).isEmpty();

        LongStream.range(1000, 1000L + duplicateCount).forEach(finder::addKey);

        assertThat(finder.findDuplicateKey().orElseThrow()).isBetween(1000L, 999L + duplicateCount);
    }
}
