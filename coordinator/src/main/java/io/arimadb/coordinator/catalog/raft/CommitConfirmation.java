package io.arimadb.coordinator.catalog.raft;

import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.MoreExecutors;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.rpc.proto.CatalogCommand;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The attempts to make one commit survive the return of an old disk. A majority is not enough for that, since the old disk
 * and a lagging peer can be a majority too. Either every coordinator has the commit, or enough workers its position.
 */
final class CommitConfirmation implements AutoCloseable {
    private final PeerClient peers;
    private final Function<CatalogState, ListenableFuture<?>> workerWitnesses;
    private final CatalogState state;
    private final CompletableFuture<Boolean> result = new CompletableFuture<>();
    private @Nullable Future<?> peerAttempt;
    private @Nullable Future<?> workerAttempt;

    CommitConfirmation(
            PeerClient peers, Function<CatalogState, ListenableFuture<?>> workerWitnesses, CatalogState state) {
        this.peers = peers;
        this.workerWitnesses = workerWitnesses;
        this.state = state;
    }

    /** The cluster repeats the other commands by itself, and workers need some of them to become witnesses. */
    static boolean isRequired(CatalogCommand command) {
        return switch (command.getKindCase()) {
            case CREATE_CLUSTER,
                    START_SESSION,
                    REGISTER_WORKER,
                    BEGIN_TRANSACTION,
                    ABORT_TRANSACTION,
                    CHANGE_REPLICAS,
                    REPLACE_BLOCKS,
                    RELEASE_BLOCKS,
                    ADD_UNCOMMITTED_BLOCKS,
                    STAGE_RESTORE -> false;
            default -> true;
        };
    }

    /** The first call asks only the peers, which normally answer before the second. */
    synchronized void sendIfNeeded() {
        boolean isFirstCall = peerAttempt == null;
        if (peerAttempt == null || peerAttempt.isDone()) {
            ListenableFuture<?> attempt =
                    peers.waitForPosition(state.getLineage().position());
            peerAttempt = attempt;
            watchAttempt(attempt, this::askWorkers);
        }
        if (!isFirstCall) {
            askWorkers();
        }
    }

    Future<?> getResult() {
        return result;
    }

    @Override
    public synchronized void close() {
        result.cancel(false);
        Stream.of(peerAttempt, workerAttempt).filter(Objects::nonNull).forEach(attempt -> attempt.cancel(true));
    }

    private synchronized void askWorkers() {
        if (!result.isDone() && (workerAttempt == null || workerAttempt.isDone())) {
            ListenableFuture<?> attempt = workerWitnesses.apply(state);
            workerAttempt = attempt;
            watchAttempt(attempt, () -> {});
        }
    }

    private void watchAttempt(ListenableFuture<?> attempt, Runnable failureHandler) {
        attempt.addListener(
                () -> {
                    if (attempt.state() == Future.State.SUCCESS) {
                        result.complete(true);
                    } else if (attempt.state() == Future.State.FAILED) {
                        Thread.startVirtualThread(failureHandler);
                    }
                },
                MoreExecutors.directExecutor());
    }
}
