package io.arimadb.testing.fault;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.arimadb.testing.ProcessNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Damages the data directories of nodes that are down. */
final class DiskFaults {
    private DiskFaults() {}

    static void saveBackup(ProcessNode node) throws IOException {
        replaceDirectory(getBackupDirectory(node), node.getDataDirectory());
    }

    static boolean hasBackup(ProcessNode node) {
        return Files.exists(getBackupDirectory(node));
    }

    static void restoreBackup(ProcessNode node) throws IOException {
        replaceDirectory(node.getDataDirectory(), getBackupDirectory(node));
    }

    static void deleteBackup(ProcessNode node) throws IOException {
        deleteDirectory(getBackupDirectory(node));
    }

    static void copyDisk(ProcessNode source, ProcessNode target) throws IOException {
        replaceDirectory(target.getDataDirectory(), source.getDataDirectory());
    }

    static void eraseDisk(ProcessNode node) {
        try {
            MoreFiles.deleteDirectoryContents(node.getDataDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the length of {@code content} without the zeros with which logs are preallocated. */
    static int getUsedLength(byte[] content) {
        int usedLength = content.length;
        while (usedLength > 0 && content[usedLength - 1] == 0) {
            usedLength--;
        }
        return usedLength;
    }

    static void flipBit(Path file, int offset, RandomGenerator random) throws IOException {
        byte[] content = Files.readAllBytes(file);
        content[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        Files.write(file, content);
    }

    /** Flips a bit in, truncates or deletes about half of the files. */
    static void corruptFiles(ProcessNode node, RandomGenerator random) throws IOException {
        for (Path file : listPaths(node.getDataDirectory())) {
            byte[] content = Files.isRegularFile(file) ? Files.readAllBytes(file) : new byte[0];
            int usedLength = getUsedLength(content);
            if (usedLength == 0 || random.nextBoolean()) {
                continue;
            }
            int offset = random.nextInt(usedLength);
            switch (random.nextInt(4)) {
                case 0 -> Files.delete(file);
                case 1 -> Files.write(file, Arrays.copyOf(content, offset));
                default -> flipBit(file, offset, random);
            }
        }
    }

    private static Path getBackupDirectory(ProcessNode node) {
        return node.getDataDirectory().resolveSibling(node + ".backup");
    }

    private static void deleteDirectory(Path directory) throws IOException {
        if (Files.exists(directory)) {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private static void replaceDirectory(Path target, Path source) throws IOException {
        deleteDirectory(target);
        for (Path path : listPaths(source)) {
            Files.copy(path, target.resolve(source.relativize(path)));
        }
    }

    private static List<Path> listPaths(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.sorted().toList();
        }
    }
}
