package io.arimadb.cli.load.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import io.arimadb.cli.client.InvalidInputException;
import java.io.CharArrayReader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Parses one block of a CSV file, and yields the rows that are not blank and that are data by {@code header}. */
record CsvPart(Path path, char delimiter, CsvSplitter.Block block, Header header, long byteCount) implements FilePart {
    static CsvReader.CsvReaderBuilder createDialect(char delimiter) {
        return CsvReader.builder()
                .fieldSeparator(delimiter)
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                .allowUnclosedQuote(false);
    }

    @Override
    public long getByteCount() {
        return byteCount;
    }

    @Override
    public void readRows(Consumer<Row> consumer) {
        RowBuilder builder = new RowBuilder();
        try {
            for (Row row : chooseDialect().build(builder, new CharArrayReader(block.text(), 0, block.length()))) {
                if (row.getWidth() > 0 && header.isDataRow(row)) {
                    consumer.accept(row);
                }
            }
        } catch (CsvParseException e) {
            throw new InvalidInputException(
                    "%s, line %d, column %d: the closing quote is missing or is followed by text",
                    path, builder.getLineNumber(), builder.cells.size() + 1);
        }
    }

    @Override
    public Optional<CellTable> readCells(int columnCount) {
        return CsvTokenizer.findCells(
                new String(block.text(), 0, block.length()).getBytes(UTF_8),
                delimiter,
                block.precedingLineCount(),
                header,
                columnCount);
    }

    /** Trimming selects a slower parser, so it is enabled only where it is needed. */
    private CsvReader.CsvReaderBuilder chooseDialect() {
        char[] text = block.text();
        return createDialect(delimiter)
                .trimWhitespacesAroundQuotes(delimiter != ' '
                        && IntStream.range(1, block.length())
                                .anyMatch(index -> text[index] == '"'
                                        && text[index - 1] == ' '
                                        && CsvSplitter.isFieldStart(text, index, delimiter)));
    }

    private final class RowBuilder extends AbstractBaseCsvCallbackHandler<Row> {
        private List<String> cells = new ArrayList<>();

        @Override
        protected void handleBegin(long startingLineNumber) {
            cells = new ArrayList<>(cells.size());
        }

        @Override
        protected void handleField(int fieldIndex, char[] buffer, int offset, int length, boolean quoted) {
            cells.add(new String(buffer, offset, length));
        }

        @Override
        protected Row buildRecord() {
            return Row.createTrimmed(getLineNumber(), cells, _ -> false, Map.of());
        }

        long getLineNumber() {
            return block.precedingLineCount() + getStartingLineNumber();
        }
    }
}
