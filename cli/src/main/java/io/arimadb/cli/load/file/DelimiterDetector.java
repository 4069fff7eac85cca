package io.arimadb.cli.load.file;

import static java.util.stream.Collectors.joining;

import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/** Finds the delimiter of a CSV file with DuckDB's dialect detection. */
final class DelimiterDetector {
    private static final CharMatcher OTHER_DELIMITERS = CharMatcher.anyOf(";\t|");
    private static final Pattern QUOTED_TEXT = Pattern.compile("\"[^\"]*\"?");
    private static final Pattern COMMA_IN_NUMBER =
            Pattern.compile("(?<=^|[;\t|])( *-?[\\d.\\h&&[^\t]]+),(?=[\\d.eE+-]+ *([;\t|]|$))");

    private DelimiterDetector() {}

    static char detectDelimiter(Path file, String text) throws IOException {
        List<String> lines = QUOTED_TEXT
                .matcher(text)
                .replaceAll("text")
                .lines()
                .filter(line -> !line.isBlank())
                .limit(InputFile.SAMPLE_ROW_COUNT)
                .toList();
        String sample = lines.stream()
                // Titles, whose punctuation misleads the detection, are in the first half.
                .skip(lines.size() / 2)
                // DuckDB takes a decimal comma for the delimiter when that gives as many columns.
                .map(line -> OTHER_DELIMITERS.matchesAnyOf(line.strip())
                        ? COMMA_IN_NUMBER.matcher(line).replaceAll("$1")
                        : line.strip())
                .collect(joining("\n", "", "\n"));
        if (OTHER_DELIMITERS.matchesNoneOf(sample)) {
            return ',';
        }
        Path sampleFile = Files.createTempFile("arimadb-sample-", ".csv");
        try {
            Files.writeString(sampleFile, sample);
            StringBuilder delimiter = new StringBuilder();
            EmbeddedDuckDb.runQuery(
                    file,
                    "SELECT Delimiter FROM sniff_csv(%s, all_varchar = true, ignore_errors = true, comment = '')"
                            .formatted(EmbeddedDuckDb.quotePath(sampleFile)),
                    result -> delimiter.append(result.getString(1)));
            return delimiter.charAt(0);
        } finally {
            Files.delete(sampleFile);
        }
    }
}
