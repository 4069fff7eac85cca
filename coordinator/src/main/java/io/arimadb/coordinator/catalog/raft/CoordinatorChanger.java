package io.arimadb.coordinator.catalog.raft;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.MoreExecutors;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.CoordinatorChanges;
import io.arimadb.coordinator.catalog.CoordinatorSet;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.config.CoordinatorConfig;
import io.arimadb.rpc.proto.CoordinatorProfile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** An administrator's side of a change of coordinators. {@link GenerationMonitor} carries it out on each of them. */
public final class CoordinatorChanger {
    private final RaftCatalog catalog;
    private final GenerationMonitor generations;
    private final List<CoordinatorConfig.Peer> commandLinePeers;
    private final Duration timeout;

    CoordinatorChanger(
            RaftCatalog catalog,
            GenerationMonitor generations,
            List<CoordinatorConfig.Peer> commandLinePeers,
            Duration timeout) {
        this.catalog = catalog;
        this.generations = generations;
        this.commandLinePeers = commandLinePeers;
        this.timeout = timeout;
    }

    /** Commits {@code peers} as the coordinators, unless they already are. Statements then wait for an election among them. */
    public void changeCoordinators(UserIdentity actor, List<CoordinatorConfig.Peer> peers) {
        CatalogState state = catalog.read();
        CoordinatorChanges.checkChange(state, actor);
        RaftNode current = catalog.getNode();
        CoordinatorSet stored = current.getHistory().getCoordinators();
        CoordinatorSet logged = state.getCoordinators();
        if (!peers.equals(logged.getGeneration() == 0 ? commandLinePeers : logged.getPeers())) {
            ChangePlanner planner = new ChangePlanner(
                    catalog.getCoordinatorId(),
                    current.getConfig().peers(),
                    stored,
                    state,
                    (id, peer) -> id == catalog.getCoordinatorId()
                            ? fetchOwnProfile(current.getConfig(), peer)
                            : generations.fetchProfile(id, peer));
            catalog.execute(
                    CoordinatorChanges.createCommand(actor, stored.getGeneration(), planner.planMembers(peers)));
        }
    }

    /** Only an address at which peers already call this coordinator needs no check. */
    private Future<CoordinatorProfile> fetchOwnProfile(CoordinatorConfig config, CoordinatorConfig.Peer peer) {
        CoordinatorProfile local = generations.getProfile();
        if (config.peers().size() > 1
                && config.peers().get(config.coordinatorId()).equals(peer)) {
            return Futures.immediateFuture(local);
        }
        return Futures.transform(
                generations.fetchProfile(config.coordinatorId(), peer),
                profile -> {
                    if (profile.getBootId() != local.getBootId()) {
                        throw new ArimadbException(
                                ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE, "another process has that address");
                    }
                    return profile;
                },
                MoreExecutors.directExecutor());
    }

    /** Waits until the coordinators that the last change has added have the catalog. */
    public void waitForNewCoordinators() {
        CatalogState state = catalog.read();
        RaftNode current = catalog.getNode();
        List<CoordinatorSet.Member> members = current.getCoordinators().members();
        CopyPoller copies = new CopyPoller(current, state.getLineage().position());
        List<Integer> missingIds = IntStream.range(0, members.size())
                .filter(id -> members.get(id).firstGeneration() == current.getGeneration())
                .boxed()
                .collect(Collectors.toCollection(ArrayList::new));
        CompletableFuture<Boolean> isDone = new CompletableFuture<>();
        Runnable attempt = () -> {
            missingIds.removeIf(copies::pollCopy);
            if (missingIds.isEmpty()) {
                isDone.complete(true);
            }
        };
        if (!catalog.retryUntilDone(isDone, attempt, timeout)) {
            throw catalog.isWaitAborted()
                    ? catalog.createWaitFailure()
                    : new ArimadbException(
                            ErrorCode.UNAVAILABLE,
                            "the new coordinators %s have not caught up within %d s; watch arimadb_coordinators"
                                    .formatted(missingIds, timeout.toSeconds()));
        }
    }
}
