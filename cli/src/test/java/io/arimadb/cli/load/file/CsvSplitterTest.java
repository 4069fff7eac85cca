package io.arimadb.cli.load.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;

class CsvSplitterTest {
    @Provide
    Arbitrary<String> generateCsv() {
        Arbitrary<String> fields =
                Arbitraries.of("", "a", "5\" pipe", "\"\"", "\"a\nb\"", "\"a\"\"\r\n\"\",\"", "\"\r\"");
        return Combinators.combine(fields, Arbitraries.of(",", "\n", "\r\n", "\r"))
                .as(String::concat)
                .list()
                .ofMaxSize(40)
                .map(parts -> String.join("", parts));
    }

    @Property(seed = "1", tries = 500)
    void blockLengthChangesNeitherRowsNorLineNumbers(
            @ForAll("generateCsv") String text, @ForAll @IntRange(min = 1, max = 30) int blockLength)
            throws IOException {
        assertThat(readRows(text, blockLength)).isEqualTo(readRows(text, text.length() + 1));
    }

    private static List<Row> readRows(String text, int blockLength) throws IOException {
        CsvSplitter splitter = new CsvSplitter(new StringReader(text), ',', blockLength);
        List<Row> rows = new ArrayList<>();
        for (CsvSplitter.Block block = splitter.readBlock(); block != null; block = splitter.readBlock()) {
            new CsvPart(Path.of("data.csv"), ',', block, Header.NONE, 0).readRows(rows::add);
        }
        return rows;
    }
}
