package io.arimadb.cli.load.file;

import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.load.text.DecimalSeparator;
import io.arimadb.storage.ColumnType;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** A file to load. It can be read more than once. */
public interface InputFile {
    int SAMPLE_ROW_COUNT = 1000;

    /** Opens a file by its content, whatever its extension. */
    static InputFile open(Path path, FileOptions options) throws IOException {
        if (Files.isDirectory(path)) {
            throw new InvalidInputException(
                    "%1$s is a directory; pass its files, such as %1$s/*.parquet, or %1$s/*/*.parquet for a partitioned data set",
                    path);
        }
        if (Files.exists(path) && !Files.isRegularFile(path)) {
            throw new InvalidInputException("%s is not a regular file; to load from a pipe, use psql's \\copy", path);
        }
        String magic;
        try (InputStream input = Files.newInputStream(path)) {
            magic = new String(input.readNBytes(4), StandardCharsets.ISO_8859_1);
        }
        return switch (magic) {
            case "PAR1" -> new ParquetFile(path, options);
            case "PK\3\4" -> new WorkbookFile(path, options);
            case "\320\317\21\340" ->
                throw new InvalidInputException(
                        "%s is an Excel 97-2003 workbook (.xls) or a password-protected one; save it as .xlsx without a password, or as CSV",
                        path);
            case "%PDF" -> throw new InvalidInputException("%s is a PDF document; export its table as CSV", path);
            case "BZh9", "\3757zX", "(\265/\375", "7z\274\257" ->
                throw new InvalidInputException(
                        "%s is compressed with bzip2, xz, zstd or 7-Zip; decompress it, or compress it with gzip",
                        path);
            default -> new CsvFile(path, magic.startsWith("\37\213"), options);
        };
    }

    Path getPath();

    /** Returns the column names, or an empty list if the file has no header. */
    List<String> getHeader();

    /** Refuses a header whose text may not be its names. */
    default void checkHeaderNames() {}

    /** Returns whether {@code arimadb export} wrote the file. Its integers are then not dates. */
    default boolean isExport() {
        return false;
    }

    /** Returns about the first {@link #SAMPLE_ROW_COUNT} data rows. */
    List<Row> getSample();

    /** Reduces the sample to its first row. */
    void releaseSample();

    /** Returns the unit of a column of integers, if the file declares them to be durations. */
    default Optional<ChronoUnit> findDurationUnit(int column) {
        return Optional.empty();
    }

    /** Returns whether the file declares a column to hold pandas' periods, which are read as their starts. */
    default boolean isPeriod(int column) {
        return false;
    }

    /** Returns the type that holds the values of a column, if the file declares one. */
    default Optional<ColumnType> findColumnType(int column) {
        return Optional.empty();
    }

    /** Returns whether the reader only approximates the numbers of a column. */
    default boolean isApproximated(int column) {
        return false;
    }

    /** Returns whether a column has times that may be in UTC or local. */
    default boolean hasUnknownZone(int column) {
        return false;
    }

    /** Returns whether spaces surround a column name, as in a file that has one after each delimiter. */
    default boolean hasPaddedHeader() {
        return false;
    }

    /** Returns the decimal separator that files of this dialect normally use, if there is one. */
    Optional<DecimalSeparator> findConventionalSeparator();

    /** Returns whether commas delimit the cells. Such a file has no decimal comma, unless a number shows one. */
    default boolean isCommaDelimited() {
        return false;
    }

    /** Refuses empty cells after the {@code columnCount} columns of {@code row}, if a delimiter within a value could cause them. */
    default void checkTrailingCells(Row row, int columnCount) {}

    /** Returns the day that has the serial number 0. */
    default LocalDate getSerialEpoch() {
        return LocalDate.of(1899, 12, 30);
    }

    /** Describes the content that is not loaded. */
    default List<String> getNotices() {
        return List.of();
    }

    /** Names a row's location for an error message. */
    String describeLocation(Row row);

    /** Returns whether {@link #visitParts} leaves all reading to the parts. */
    default boolean hasRandomAccess() {
        return false;
    }

    /** Passes the parts that hold the data rows to {@code visitor}, in order, until it returns false. */
    void visitParts(Predicate<FilePart> visitor);
}
