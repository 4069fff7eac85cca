package io.arimadb.cli.load.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import com.google.common.primitives.Bytes;
import io.arimadb.cli.client.InvalidInputException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * Divides an uncompressed UTF-8 file into parts on all cores. It assumes that the first line feed after each multiple of {@code partBytes} ends a
 * record, and verifies that: a part that starts a record and ends outside quotes proves that the next one starts a record.
 */
record CsvIndexer(Path path, char delimiter, int partBytes, Header header) {
    private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);
    private static final int SEARCH_BYTES = 1 << 10;

    private record Extent(long offset, int byteCount, int lineCount) {}

    /**
     * Returns empty if only a {@link CsvSplitter} can divide the file, or report its defect: a quoted line feed is at a boundary, a line is longer than a
     * part, or the text is invalid.
     */
    Optional<List<FilePart>> findParts() throws IOException {
        long fileBytes = Files.size(path);
        List<Optional<Extent>> extents = LongStream.range(0, Math.ceilDiv(fileBytes, partBytes))
                .parallel()
                .mapToObj(index -> scanExtent(index, fileBytes))
                .toList();
        List<FilePart> parts = new ArrayList<>();
        long lineCount = 0;
        for (Optional<Extent> extent : extents) {
            if (extent.isEmpty()) {
                return Optional.empty();
            }
            parts.add(new Part(this, extent.get(), lineCount));
            lineCount += extent.get().lineCount;
        }
        return Optional.of(parts);
    }

    private Optional<Extent> scanExtent(long index, long fileBytes) {
        long start = index > 0
                ? findLineStart(index * partBytes, fileBytes)
                : Arrays.equals(readBytes(0, BYTE_ORDER_MARK.length), BYTE_ORDER_MARK) ? BYTE_ORDER_MARK.length : 0;
        long end = findLineStart((index + 1) * partBytes, fileBytes);
        if (start < 0 || end < start) {
            return Optional.empty();
        }
        byte[] bytes = readBytes(start, (int) (end - start));
        int lineCount = ByteWords.countPlainLines(bytes);
        if (lineCount >= 0) {
            return Optional.of(new Extent(start, bytes.length, lineCount));
        }
        String text = new String(bytes, UTF_8);
        lineCount = end == fileBytes ? 0 : CsvSplitter.countRecordLines(text, delimiter);
        return lineCount < 0 || text.indexOf(0) >= 0 || !Utf8.isWellFormed(bytes)
                ? Optional.empty()
                : Optional.of(new Extent(start, bytes.length, lineCount));
    }

    /** Returns the offset after the first line feed from {@code offset}, or the file's size at its end, or -1 if neither is within a part's length. */
    private long findLineStart(long offset, long fileBytes) {
        for (long start = offset; start < offset + partBytes; start += SEARCH_BYTES) {
            if (start >= fileBytes) {
                return fileBytes;
            }
            int index = Bytes.indexOf(readBytes(start, SEARCH_BYTES), (byte) '\n');
            if (index >= 0) {
                return start + index + 1;
            }
        }
        return offset + partBytes >= fileBytes ? fileBytes : -1;
    }

    /** Returns fewer bytes at the end of the file. */
    private byte[] readBytes(long offset, int count) {
        try (FileChannel channel = FileChannel.open(path)) {
            ByteBuffer buffer = ByteBuffer.allocate(count);
            while (buffer.hasRemaining() && channel.read(buffer, offset + buffer.position()) >= 0) {}
            return buffer.hasRemaining() ? Arrays.copyOf(buffer.array(), buffer.position()) : buffer.array();
        } catch (IOException e) {
            throw new InvalidInputException("cannot read %s: %s", path, e.getMessage());
        }
    }

    private record Part(CsvIndexer file, Extent extent, long precedingLineCount) implements FilePart {
        @Override
        public long getByteCount() {
            return extent.byteCount;
        }

        @Override
        public void readRows(Consumer<Row> consumer) {
            char[] text = new String(file.readBytes(extent.offset, extent.byteCount), UTF_8).toCharArray();
            new CsvPart(
                            file.path,
                            file.delimiter,
                            new CsvSplitter.Block(text, text.length, precedingLineCount),
                            file.header,
                            extent.byteCount)
                    .readRows(consumer);
        }

        @Override
        public Optional<CellTable> readCells(int columnCount) {
            return CsvTokenizer.findCells(
                    file.readBytes(extent.offset, extent.byteCount),
                    file.delimiter,
                    precedingLineCount,
                    file.header,
                    columnCount);
        }
    }
}
