package io.arimadb.rpc;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.storage.CorruptDataException;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.zip.CRC32C;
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

    /** Returns this format for writing at {@code earlierVersion}, which the cluster version may still require. */
    public MessageFile<T> withVersion(int earlierVersion) {
        return new MessageFile<>(magic, earlierVersion, parser);
    }

    public static long getFileSize(MessageLite message) {
        return (long) HEADER_BYTES + message.getSerializedSize() + Integer.BYTES;
    }

    /** Writes and syncs {@code file}. Use a temporary name, then {@link #publishFile}. */
    public void writeMessage(Path file, T message) throws IOException {
        writeContent(Files.newOutputStream(file), message);
        syncPath(file);
    }

    /**
     * Overwrites an existing file with a message of the same size, in one sync. This is atomic only because the file fits in
     * a disk sector.
     */
    public void overwriteFile(Path file, T message) throws IOException {
        writeContent(Files.newOutputStream(file, StandardOpenOption.WRITE), message);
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
        try {
            return Optional.of(readMessage(file));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (CorruptDataException e) {
            LOGGER.warn("Ignoring a corrupt file: {}", e.getMessage());
            return Optional.empty();
        }
    }

    public T readMessage(Path file) throws IOException {
        ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
        int checksumOffset = content.limit() - Integer.BYTES;
        CRC32C checksum = new CRC32C();
        checksum.update(content.array(), 0, Math.max(0, checksumOffset));
        if (checksumOffset < HEADER_BYTES
                || content.getInt(0) != magic
                || content.getInt(checksumOffset) != (int) checksum.getValue()) {
            throw new CorruptDataException("file " + file + " has a wrong magic number or checksum");
        }
        int fileVersion = content.getInt(Integer.BYTES);
        if (fileVersion < 1 || fileVersion > version) {
            throw new ArimadbException(
                    ErrorCode.UNSUPPORTED_FORMAT_VERSION,
                    "file %s has format version %d; expected at most %d".formatted(file, fileVersion, version));
        }
        return parser.parseFrom(content.array(), HEADER_BYTES, checksumOffset - HEADER_BYTES);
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
    public void writeContent(OutputStream target, T message) throws IOException {
        CRC32C checksum = new CRC32C();
        try (var output = new DataOutputStream(new CheckedOutputStream(new BufferedOutputStream(target), checksum))) {
            output.writeInt(magic);
            output.writeInt(version);
            message.writeTo(output);
            output.writeInt((int) checksum.getValue());
        }
    }
}
