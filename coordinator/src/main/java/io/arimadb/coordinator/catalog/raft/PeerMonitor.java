package io.arimadb.coordinator.catalog.raft;

import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.GuardedTask;
import io.arimadb.coordinator.catalog.raft.admission.Admission;
import io.arimadb.coordinator.catalog.raft.witness.PeerClient;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.proto.CoordinatorStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A background thread that exchanges statuses with the peers, drives {@link Admission} and saves the disk history. */
final class PeerMonitor implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(PeerMonitor.class);
    private static final Duration ADMISSION_INTERVAL = Duration.ofMillis(100);
    private static final Duration VOTER_INTERVAL = Duration.ofSeconds(1);
    private static final double WARNINGS_PER_SECOND = 0.1;

    private final RaftNode node;
    private final PeerClient peers;
    private final QuorumTracker quorumTracker;
    private final Set<Integer> unreachableIds = ConcurrentHashMap.newKeySet();
    private final RateLimiter warningLimiter = RateLimiter.create(WARNINGS_PER_SECOND);
    private final CountDownLatch closed = new CountDownLatch(1);
    private final Thread thread =
            Thread.ofPlatform().daemon().name("catalog-monitor").unstarted(this::runRounds);

    PeerMonitor(RaftNode node, PeerClient peers, QuorumTracker quorumTracker) {
        this.quorumTracker = quorumTracker;
        this.node = node;
        this.peers = peers;
    }

    void start() {
        warningLimiter.acquire();
        thread.start();
    }

    boolean hasUnreachablePeer() {
        return !unreachableIds.isEmpty();
    }

    @Override
    public void close() {
        closed.countDown();
        Uninterruptibles.joinUninterruptibly(thread);
    }

    private void runRounds() {
        GuardedTask round = new GuardedTask("catalog monitor", this::runRound);
        Duration interval = Duration.ZERO;
        while (!Uninterruptibles.awaitUninterruptibly(closed, interval)) {
            interval = node.getAdmission().getStage() == Admission.Stage.VOTING ? VOTER_INTERVAL : ADMISSION_INTERVAL;
            round.run();
        }
    }

    private void runRound() throws IOException {
        node.getServer().maintainServer();
        List<CoordinatorStatus> statuses = collectStatuses();
        CoordinatorStatus local = node.getStatus();
        node.getAdmission().updateStage(local, statuses);
        quorumTracker.recordRound(
                local.toBuilder()
                        .setVoter(node.getAdmission().getStage() == Admission.Stage.VOTING)
                        .build(),
                statuses);
        node.raiseTerm();
        node.compareLiveWorkers(local, statuses);
        node.getLogBounds().recordRound(statuses, unreachableIds, local.getLastEntryIndex(), node.getLocalState());
        node.saveHistory();
        if (node.getAdmission().getStage() == Admission.Stage.SURVEYING && warningLimiter.tryAcquire()) {
            LOGGER.warn(
                    "Waiting for enough coordinators with intact catalogs: the local log ends at index {}, unreachable coordinators are {}{}",
                    local.getLastEntryIndex(),
                    unreachableIds,
                    node.findWitnessShortage().map("; "::concat).orElse(""));
        }
        node.findFailure()
                .or(() -> node.getLeaderId().isEmpty() ? node.findMissingCommit() : Optional.empty())
                .filter(_ -> warningLimiter.tryAcquire())
                .ifPresent(reason -> LOGGER.warn("The catalog is unavailable: {}", reason));
    }

    private List<CoordinatorStatus> collectStatuses() throws IOException {
        List<CoordinatorStatus> statuses = new ArrayList<>();
        for (var reply : peers.exchangeStatus(node.getStatus()).entrySet()) {
            int peerId = reply.getKey();
            try {
                CoordinatorStatus status = RpcCalls.call(reply.getValue()::get);
                node.mergeStatus(status);
                statuses.add(status);
                if (unreachableIds.remove(peerId)) {
                    LOGGER.info("Coordinator {} is reachable", peerId);
                }
            } catch (ArimadbException e) {
                if (closed.getCount() > 0 && unreachableIds.add(peerId)) {
                    LOGGER.info("Coordinator {} is unreachable: {}", peerId, e.getMessage());
                }
            }
        }
        return statuses;
    }
}
