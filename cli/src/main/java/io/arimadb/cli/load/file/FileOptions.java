package io.arimadb.cli.load.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import java.nio.charset.Charset;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Overrides for what is otherwise detected in a file. */
public final class FileOptions {
    enum ParquetTimes {
        UTC,
        LOCAL
    }

    @Option(
            names = "--delimiter",
            paramLabel = "CHARACTER",
            description = "Default: detected among comma, semicolon, tab and |.")
    @Nullable
    Character delimiter;

    @Option(
            names = "--trailing-delimiters",
            paramLabel = "N",
            description = "How many more delimiters than the header a row may end with (default: 0).")
    int trailingDelimiterCount;

    @Option(names = "--encoding", paramLabel = "NAME", description = "Such as windows-1252 or UTF-16 (default: UTF-8).")
    Charset encoding = UTF_8;

    @Option(
            names = "--header-line",
            paramLabel = "N",
            description = "The line with the column names, or 0 for none (default: detected).")
    @Nullable
    Integer headerLine;

    @Option(
            names = "--data-line",
            paramLabel = "N",
            description = "The first line with data (default: the line after the header).")
    int dataLine = 1;

    @Option(
            names = "--sheet",
            paramLabel = "NAME",
            description = "The worksheet to load (default: the only one with a table).")
    @Nullable
    String sheet;

    @Option(
            names = "--cached-results",
            description = "Takes the stored results of formulas although the workbook requests their recalculation.")
    boolean usesCachedResults;

    @Option(
            names = "--parquet-times",
            paramLabel = "utc|local",
            description =
                    "The meaning of Parquet times whose type does not show it, such as INT96 (default: refused with --time-zone).")
    @Nullable
    ParquetTimes parquetTimes;

    /** Whether a row without numbers or times is data, and not a title or a note. */
    boolean isLookup;

    /** Takes the first line for the header, unless {@code --header-line} is given, and every later row for data. */
    public void enableLookup() {
        isLookup = true;
        headerLine = requireNonNullElse(headerLine, 1);
    }
}
