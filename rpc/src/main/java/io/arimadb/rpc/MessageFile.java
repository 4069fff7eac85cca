package io.arimadb.rpc;

import com.google.common.io.ByteStreams;
import com.google.common.primitives.Ints;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.storage.CorruptDataException;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file format: big-endian magic number and version, one protobuf message, and a CRC-32C of all preceding bytes.
 *
 * @param version the one that is written. Earlier ones are read too, so a version may only add fields.
 */
public record MessageFile<T extends MessageLite>(int magic, int version, Parser<T> parser) {

    private static final Logger LOGGER = LoggerFactory.getLogger(MessageFile.class);
    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    private static final int MIN_PART_BYTES = 1 << 20;

    /** The partial messages whose concatenation is the serialized message. */
    @FunctionalInterface
    public interface Parts<T> {
        void forEachPart(Consumer<T> sink);
    }

    /** Returns this format for writing at {@code earlierVersion}, which the cluster version may still require. */
    public MessageFile<T> withVersion(int earlierVersion) {
        return new MessageFile<>(magic, earlierVersion, parser);
    }

    public static long getFileSize(MessageLite message) {
        return (long) HEADER_BYTES + message.getSerializedSize() + Integer.BYTES;
    }

    /** Writes and syncs {@code file}. Use a temporary name, then {@link #publishFile}. */
    public void writeMessage(Path file, T message) throws IOException {
        writeParts(file, sink -> sink.accept(message));
    }

    /** As {@link #writeMessage}, for a message that is never in memory as a whole. */
    public void writeParts(Path file, Parts<T> parts) throws IOException {
        writeContent(Files.newOutputStream(file), parts);
        syncPath(file);
    }

    /**
     * Overwrites an existing file with a message of the same size, in one sync. This is atomic only because the file fits in
     * a disk sector.
     */
    public void overwriteFile(Path file, T message) throws IOException {
        writeContent(Files.newOutputStream(file, StandardOpenOption.WRITE), sink -> sink.accept(message));
        try (FileChannel channel = FileChannel.open(file)) {
            channel.force(false);
        }
    }

    /** Replaces {@code file} atomically and durably. */
    public void replaceFile(Path file, T message) throws IOException {
        Path temporaryFile = getTemporaryFile(file);
        writeMessage(temporaryFile, message);
        publishFile(temporaryFile, file);
    }

    /** Returns the file that {@link #replaceFile} overwrites and then renames to {@code file}. */
    public static Path getTemporaryFile(Path file) {
        return file.resolveSibling(file.getFileName() + ".tmp");
    }

    /** Returns nothing if {@code file} is missing or corrupt. Any other failure to read it is thrown. */
    public Optional<T> findMessage(Path file) throws IOException {
        return findIntact(() -> readMessage(file));
    }

    /** Reads a file of some format. */
    @FunctionalInterface
    public interface Reader<R> {
        R readFile() throws IOException;
    }

    /** As {@link #findMessage}, for the result of {@code reader}. */
    public static <R> Optional<R> findIntact(Reader<R> reader) throws IOException {
        try {
            return Optional.of(reader.readFile());
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (CorruptDataException e) {
            LOGGER.warn("Ignoring a corrupt file: {}", e.getMessage());
            return Optional.empty();
        }
    }

    public T readMessage(Path file) throws IOException {
        byte[] content = Files.readAllBytes(file);
        verifyContent(file, new ByteArrayInputStream(content), content.length);
        return parser.parseFrom(content, HEADER_BYTES, content.length - HEADER_BYTES - Integer.BYTES);
    }

    /** Verifies {@code file}, and then passes its message to {@code sink} as partial messages of consecutive fields. */
    public void readParts(Path file, Consumer<T> sink) throws IOException {
        try (SeekableByteChannel channel = Files.newByteChannel(file);
                InputStream parsed = new BufferedInputStream(Files.newInputStream(file))) {
            long fileBytes = channel.size();
            verifyContent(file, Channels.newInputStream(channel), fileBytes);
            parsed.skipNBytes(HEADER_BYTES);
            CodedInputStream fields = CodedInputStream.newInstance(ByteStreams.limit(
                    Channels.newInputStream(channel.position(HEADER_BYTES)), fileBytes - HEADER_BYTES - Integer.BYTES));
            while (!fields.isAtEnd()) {
                fields.resetSizeCounter();
                while (fields.getTotalBytesRead() < MIN_PART_BYTES && !fields.isAtEnd()) {
                    fields.skipField(fields.readTag());
                }
                sink.accept(parser.parseFrom(ByteStreams.limit(parsed, fields.getTotalBytesRead())));
            }
        }
    }

    private void verifyContent(Path file, InputStream content, long fileBytes) throws IOException {
        CRC32C checksum = new CRC32C();
        InputStream checked =
                new CheckedInputStream(ByteStreams.limit(content, Math.max(0, fileBytes - Integer.BYTES)), checksum);
        ByteBuffer header = ByteBuffer.wrap(checked.readNBytes(HEADER_BYTES));
        ByteStreams.exhaust(checked);
        if (header.limit() < HEADER_BYTES
                || header.getInt() != magic
                || !Arrays.equals(content.readNBytes(Integer.BYTES), Ints.toByteArray((int) checksum.getValue()))) {
            throw new CorruptDataException("file " + file + " has a wrong magic number or checksum");
        }
        int fileVersion = header.getInt();
        if (fileVersion < 1 || fileVersion > version) {
            throw new ArimadbException(
                    ErrorCode.UNSUPPORTED_FORMAT_VERSION,
                    "file %s has format version %d; expected at most %d".formatted(file, fileVersion, version));
        }
    }

    public static void publishFile(Path source, Path target) throws IOException {
        Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
        syncPath(target.resolveSibling("."));
    }

    /** Creates {@code directory} and its missing ancestors, each of them durably. */
    public static synchronized void createDirectories(Path directory) throws IOException {
        Path parent = directory.toAbsolutePath().getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            createDirectories(parent);
            Files.createDirectories(directory);
            syncPath(parent);
        }
    }

    /** Syncs a directory and its direct entries. */
    public static void syncEntries(Path directory) throws IOException {
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory)) {
            for (Path entry : entries) {
                syncPath(entry);
            }
        }
        syncPath(directory);
    }

    public static void syncPath(Path fileOrDirectory) throws IOException {
        try (FileChannel channel = FileChannel.open(fileOrDirectory)) {
            channel.force(true);
        }
    }

    /** Writes the bytes of a file to {@code target}, and closes it. */
    public void writeContent(OutputStream target, Parts<T> parts) throws IOException {
        CRC32C checksum = new CRC32C();
        try (var output = new DataOutputStream(new CheckedOutputStream(new BufferedOutputStream(target), checksum))) {
            output.writeInt(magic);
            output.writeInt(version);
            parts.forEachPart(part -> {
                try {
                    part.writeTo(output);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
            output.writeInt((int) checksum.getValue());
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }
}
