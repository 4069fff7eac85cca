package io.arimadb.worker.chunk;

import io.arimadb.rpc.proto.ChunkImage;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * An evicted chunk on disk: magic number, format version and CRC-32C as big-endian ints, then a {@link ChunkImage}. The
 * file does not outlive its process, so it is not synced.
 */
record SpillFile(Path path, int imageSize, int checksum) {
    private static final int MAGIC = 0x4144_4348;
    private static final int FORMAT_VERSION = 1;

    static SpillFile write(Path directory, ChunkImage image) throws IOException {
        byte[] bytes = image.toByteArray();
        SpillFile file =
                new SpillFile(Files.createTempFile(directory, "", ".chunk"), bytes.length, computeChecksum(bytes));
        try (DataOutputStream output = new DataOutputStream(Files.newOutputStream(file.path))) {
            output.writeInt(MAGIC);
            output.writeInt(FORMAT_VERSION);
            output.writeInt(file.checksum);
            output.write(bytes);
        } catch (IOException e) {
            Files.deleteIfExists(file.path);
            throw e;
        }
        return file;
    }

    ChunkImage read() throws IOException {
        try (DataInputStream input = new DataInputStream(Files.newInputStream(path))) {
            boolean isHeaderValid =
                    input.readInt() == MAGIC && input.readInt() == FORMAT_VERSION && input.readInt() == checksum;
            byte[] bytes = new byte[imageSize];
            input.readFully(bytes);
            if (!isHeaderValid || computeChecksum(bytes) != checksum) {
                throw new IOException("chunk file " + path + " is corrupt");
            }
            return ChunkImage.parseFrom(bytes);
        }
    }

    private static int computeChecksum(byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }
}
