package io.arimadb.storage;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.UUID;

/** Temporary files whose owner keeps the checksum of each range in memory, which also detects a write to the wrong offset. */
public final class SpillFiles {
    private SpillFiles() {}

    /** Creates a file that has no name once it is open, so that no crash leaves it behind. */
    public static FileChannel createFile(Path directory, String namePrefix) throws IOException {
        return FileChannel.open(
                directory.resolve(namePrefix + UUID.randomUUID()),
                StandardOpenOption.CREATE_NEW,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
    }

    public static int computeChecksum(byte[] bytes) {
        return Hashing.crc32c().hashBytes(bytes).asInt();
    }

    /** Throws {@link CorruptDataException} for {@code fileDescription} unless the range has {@code checksum}. */
    public static byte[] readRange(FileChannel file, long position, int byteCount, int checksum, String fileDescription)
            throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(byteCount);
        while (bytes.hasRemaining() && file.read(bytes, position + bytes.position()) >= 0) {}
        if (computeChecksum(bytes.array()) != checksum) {
            throw new CorruptDataException("%s is corrupt at offset %d".formatted(fileDescription, position));
        }
        return bytes.array();
    }
}
