package io.arimadb.coordinator.catalog.raft.log;

import com.google.common.io.MoreFiles;
import io.arimadb.rpc.MessageFile;
import io.arimadb.rpc.proto.SyncedIndex;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.apache.ratis.statemachine.StateMachine;
import org.apache.ratis.util.function.CheckedRunnable;

/**
 * Completes each of Ratis's log flushes, before the entries count as durable. It syncs the segment directory, which
 * Ratis does not, and then records the flushed index in a file of its own. So damage up to that <em>synced index</em> may
 * have hit an acknowledged entry, and damage after it cannot.
 *
 * <p>Ratis has no callback after its fsync. But it then waits for the future of the state machine's own flush, so that
 * future does its work in {@code get}. This needs {@code raft.server.log.statemachine.data.sync = false}.
 */
public final class LogSyncer implements StateMachine.DataApi {
    private static final MessageFile<SyncedIndex> FORMAT = new MessageFile<>(0x41525349, 1, SyncedIndex.parser());

    private final CatalogFiles files;
    private Set<Path> syncedEntries = Set.of();
    private long syncedIndex;
    /** While a truncation is queued, the writes ahead of it must not raise the synced index to what it removes. */
    private long maxSyncedIndex = Long.MAX_VALUE;

    /** Makes the log durable, since its last writer may have been killed before a sync, and records its end. */
    public LogSyncer(CatalogFiles files, long lastIndex) throws IOException {
        this.files = files;
        MessageFile.createDirectories(files.getSnapshotDirectory());
        MessageFile.createDirectories(files.getSegmentDirectory());
        files.syncTree(files.getRaftDirectory());
        if (readSyncedIndex(files).isPresent()) {
            FORMAT.overwriteFile(files.getSyncedIndexFile(), toMessage(lastIndex));
        } else {
            FORMAT.replaceFile(files.getSyncedIndexFile(), toMessage(lastIndex));
        }
        syncedIndex = lastIndex;
    }

    /** Returns nothing if the file is missing or corrupt. */
    public static Optional<Long> readSyncedIndex(CatalogFiles files) throws IOException {
        return FORMAT.findMessage(files.getSyncedIndexFile()).map(SyncedIndex::getIndex);
    }

    public synchronized long getSyncedIndex() {
        return syncedIndex;
    }

    @Override
    public CompletableFuture<Void> flush(long logIndex) {
        return new DeferredAction(() -> recordFlush(logIndex));
    }

    /** Ratis calls this before it removes the uncommitted entries from {@code logIndex} on. */
    @Override
    public synchronized CompletableFuture<Void> truncate(long logIndex) {
        maxSyncedIndex = logIndex - 1;
        try {
            saveSyncedIndex(syncedIndex);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
        return new DeferredAction(this::recordTruncation);
    }

    private synchronized void recordFlush(long logIndex) throws IOException {
        Set<Path> entries = Set.copyOf(MoreFiles.listFiles(files.getSegmentDirectory()));
        if (!entries.equals(syncedEntries)) {
            MessageFile.syncPath(files.getSegmentDirectory());
            syncedEntries = entries;
        }
        saveSyncedIndex(logIndex);
    }

    /** Removed entries must not reappear beside their replacements after a power loss. */
    private synchronized void recordTruncation() throws IOException {
        MessageFile.syncEntries(files.getSegmentDirectory());
        syncedEntries = Set.of();
        maxSyncedIndex = Long.MAX_VALUE;
    }

    private void saveSyncedIndex(long logIndex) throws IOException {
        syncedIndex = Math.min(logIndex, maxSyncedIndex);
        FORMAT.overwriteFile(files.getSyncedIndexFile(), toMessage(syncedIndex));
    }

    private static SyncedIndex toMessage(long logIndex) {
        return SyncedIndex.newBuilder().setIndex(logIndex).build();
    }

    /** A future whose action runs on the thread that waits for it. */
    private static final class DeferredAction extends CompletableFuture<Void> {
        private final CheckedRunnable<IOException> action;

        DeferredAction(CheckedRunnable<IOException> action) {
            this.action = action;
        }

        @Override
        public Void get() throws InterruptedException, ExecutionException {
            try {
                action.run();
                complete(null);
            } catch (IOException e) {
                completeExceptionally(e);
            }
            return super.get();
        }
    }
}
