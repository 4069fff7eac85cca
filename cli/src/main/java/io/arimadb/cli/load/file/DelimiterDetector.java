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
    private static final Pattern COMMA_IN_DATE =
            Pattern.compile("(?<=\\p{L}{3}\\.? \\d{1,2}(st|nd|rd|th)?),(?= \\d{4})|(?<=\\d{2}),(?= \\d{1,2}:\\d{2})"
                    + "|(?<=day|Mon|Tue|Wed|Thu|Fri|Sat|Sun),(?= )");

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
                // DuckDB takes a comma in a number or a date for the delimiter when that gives as many columns.
                .map(line -> OTHER_DELIMITERS.matchesAnyOf(line.strip()) ? removeCommasInValues(line) : line.strip())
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

    private static String removeCommasInValues(String line) {
        return COMMA_IN_NUMBER
                .matcher(COMMA_IN_DATE.matcher(line).replaceAll(""))
                .replaceAll("$1");
    }
}
