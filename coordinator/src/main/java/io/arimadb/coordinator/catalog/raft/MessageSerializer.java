package io.arimadb.coordinator.catalog.raft;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.util.concurrent.Uninterruptibles;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import java.io.IOException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.function.CheckedFunction;

/**
 * Lets a Ratis server handle one message at a time, from its term check until its effects are durable. Ratis checks the
 * term of an append under its lock, but writes the entries after releasing it. A vote or a newer leader's append in
 * between would see a log that lacks entries about to be acknowledged. See journal/raft-message-races.md. Thread-safe.
 */
final class MessageSerializer {
    /** One lock per server, since a server whose log has failed may never complete its last append. */
    private final LoadingCache<RaftServer, Lock> locks =
            CacheBuilder.newBuilder().weakKeys().build(CacheLoader.from(() -> new ReentrantLock(true)));

    <T> T handleExclusively(RaftServer server, CheckedFunction<RaftServer, T, IOException> handler) throws IOException {
        Lock lock = locks.getUnchecked(server);
        if (!Uninterruptibles.tryLockUninterruptibly(lock, RaftSettings.REQUEST_TIMEOUT)) {
            throw new ArimadbException(
                    ErrorCode.UNAVAILABLE,
                    "an earlier Raft message is still being handled after %d s"
                            .formatted(RaftSettings.REQUEST_TIMEOUT.toSeconds()));
        }
        try {
            return handler.apply(server);
        } finally {
            lock.unlock();
        }
    }
}
