package io.arimadb.cli.load.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.io.CountingInputStream;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.load.text.DecimalSeparator;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PushbackReader;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/** A CSV file, optionally compressed with gzip. Blank rows are dropped. */
final class CsvFile implements InputFile {
    private static final int BLOCK_LENGTH = 1 << 19;
    private static final int BUFFER_BYTES = 1 << 16;
    private static final char BYTE_ORDER_MARK = 0xFEFF;

    private final Path path;
    private final boolean compressed;
    private final Charset encoding;
    private final char delimiter;
    private final int trailingDelimiterCount;
    private final Header header;
    private final boolean hasPaddedHeader;
    private List<Row> sample;
    private final Optional<List<FilePart>> indexedParts;

    CsvFile(Path path, boolean compressed, FileOptions options) throws IOException {
        this.path = path;
        this.compressed = compressed;
        encoding = options.encoding;
        trailingDelimiterCount = options.trailingDelimiterCount;
        String prefix = readPrefix();
        delimiter = options.delimiter != null ? options.delimiter : DelimiterDetector.detectDelimiter(path, prefix);
        List<Row> rows = readFirstRows();
        checkIsNotMeterData(rows);
        header = Header.find(path, rows, options);
        hasPaddedHeader =
                rows.stream().filter(row -> row.number() == header.line()).anyMatch(row -> row.paddedCells() != null);
        sample = rows.stream().filter(header::isDataRow).toList();
        indexedParts = compressed || !encoding.equals(UTF_8)
                ? Optional.empty()
                : new CsvIndexer(path, delimiter, BLOCK_LENGTH, header).findParts();
    }

    @Override
    public Path getPath() {
        return path;
    }

    @Override
    public List<String> getHeader() {
        return header.names();
    }

    @Override
    public List<Row> getSample() {
        return sample;
    }

    @Override
    public void releaseSample() {
        sample = sample.stream().limit(1).toList();
    }

    @Override
    public Optional<DecimalSeparator> findConventionalSeparator() {
        return Optional.of(delimiter == ';' ? DecimalSeparator.COMMA : DecimalSeparator.POINT);
    }

    @Override
    public boolean hasPaddedHeader() {
        return hasPaddedHeader;
    }

    @Override
    public boolean isCommaDelimited() {
        return delimiter == ',';
    }

    @Override
    public void checkTrailingCells(Row row, int columnCount) {
        int extraCellCount = row.cells().size() - Math.max(columnCount, header.cellCount());
        if (extraCellCount > trailingDelimiterCount) {
            throw new InvalidInputException(
                    "%s: the row has more cells than the header, so a delimiter may have split a value such as 1,204.5; quote that value; if the rows only end with more delimiters than the header, pass --trailing-delimiters %d",
                    describeLocation(row), extraCellCount);
        }
    }

    @Override
    public String describeLocation(Row row) {
        return path + ", line " + row.number();
    }

    @Override
    public boolean hasRandomAccess() {
        return indexedParts.isPresent();
    }

    @Override
    public void visitParts(Predicate<FilePart> visitor) {
        if (indexedParts.isEmpty()) {
            visitParts(header, visitor);
            return;
        }
        for (FilePart part : indexedParts.get()) {
            if (!visitor.test(part)) {
                return;
            }
        }
    }

    private void visitParts(Header partHeader, Predicate<FilePart> visitor) {
        try (CountingInputStream input = new CountingInputStream(Files.newInputStream(path));
                Reader reader = openReader(input)) {
            CsvSplitter splitter = new CsvSplitter(reader, delimiter, BLOCK_LENGTH);
            long position = 0;
            CsvSplitter.Block block;
            while ((block = splitter.readBlock()) != null
                    && visitor.test(new CsvPart(path, delimiter, block, partHeader, input.getCount() - position))) {
                position = input.getCount();
            }
        } catch (IOException e) {
            throw createReadError(e);
        }
    }

    /** The Australian meter data formats are CSV with different columns for each record type. */
    private void checkIsNotMeterData(List<Row> rows) {
        Row firstRow = rows.getFirst();
        boolean hasHeaderRecord =
                firstRow.getCell(0).equals("100") && firstRow.getCell(1).matches("NEM1[23]");
        boolean startsWithMeterRecord = rows.size() > 1
                && firstRow.getCell(0).equals("200")
                && !firstRow.hasValue(2)
                && rows.get(1).getCell(0).equals("300")
                && rows.get(1).getCell(1).matches("20\\d{6}")
                && rows.get(1).cells().size() != firstRow.cells().size();
        if (hasHeaderRecord || startsWithMeterRecord) {
            throw new InvalidInputException(
                    "%s is in the %s meter data format, which cannot be loaded; convert it to CSV with a time and a value in each row",
                    path, hasHeaderRecord ? firstRow.getCell(1) : "NEM12");
        }
    }

    private List<Row> readFirstRows() {
        List<Row> rows = new ArrayList<>();
        visitParts(Header.NONE, part -> {
            part.readRows(row -> {
                if (rows.size() < SAMPLE_ROW_COUNT) {
                    rows.add(row);
                }
            });
            return rows.size() < SAMPLE_ROW_COUNT;
        });
        if (rows.isEmpty()) {
            throw new InvalidInputException("%s is empty", path);
        }
        return rows;
    }

    private String readPrefix() {
        try (InputStream input = Files.newInputStream(path);
                Reader reader = openReader(input)) {
            char[] text = new char[BUFFER_BYTES];
            return new String(text, 0, CsvSplitter.fillBuffer(reader, text, 0));
        } catch (IOException e) {
            throw createReadError(e);
        }
    }

    private Reader openReader(InputStream input) throws IOException {
        InputStream buffered = new BufferedInputStream(input, BUFFER_BYTES);
        PushbackReader reader = new PushbackReader(
                new InputStreamReader(compressed ? openGzipStream(buffered) : buffered, encoding.newDecoder()));
        int first = reader.read();
        if (first >= 0 && first != BYTE_ORDER_MARK) {
            reader.unread(first);
        }
        return reader;
    }

    /** The JDK's decoder ignores whatever follows a member and is not another. Only zero bytes are padding, as for gzip. */
    private static InputStream openGzipStream(InputStream buffered) throws IOException {
        return GzipCompressorInputStream.builder()
                .setInputStream(buffered)
                .setDecompressConcatenated(true)
                .setOnMemberEnd(_ -> {
                    do {
                        buffered.mark(1);
                    } while (buffered.read() == 0);
                    buffered.reset();
                })
                .get();
    }

    private InvalidInputException createReadError(IOException cause) {
        return cause instanceof CharacterCodingException
                ? new InvalidInputException(
                        "%s is not %s text; pass its encoding, such as %s",
                        path,
                        encoding,
                        Stream.of("windows-1252", "UTF-16", "UTF-8", "windows-31j")
                                .filter(name -> !name.equals(encoding.name()))
                                .limit(encoding.equals(UTF_8) ? 2 : 3)
                                .map(name -> "--encoding " + name)
                                .collect(joining(" or ")))
                : new InvalidInputException(
                        "cannot read %s: %s",
                        path, cause instanceof EOFException ? "the compressed data is truncated" : cause.getMessage());
    }
}
