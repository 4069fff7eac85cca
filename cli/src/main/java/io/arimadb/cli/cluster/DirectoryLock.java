package io.arimadb.cli.cluster;

import com.google.common.io.Closer;
import io.arimadb.rpc.MessageFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/** Mutual exclusion on a directory between processes and, since a file lock belongs to a process, between threads. */
final class DirectoryLock {
    private static final Map<Path, Semaphore> THREAD_LOCKS = new ConcurrentHashMap<>();

    private DirectoryLock() {}

    /** Creates {@code directory} if needed and waits for its lock, which closing the result releases. */
    static Closeable acquire(Path directory) throws IOException {
        MessageFile.createDirectories(directory);
        Semaphore threadLock = THREAD_LOCKS.computeIfAbsent(directory.toRealPath(), _ -> new Semaphore(1));
        threadLock.acquireUninterruptibly();
        Closer closer = Closer.create();
        closer.<Closeable>register(threadLock::release);
        try {
            closer.register(FileChannel.open(
                            directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE))
                    .lock();
            return closer;
        } catch (IOException e) {
            closer.close();
            throw e;
        }
    }
}
