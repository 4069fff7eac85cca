package io.arimadb.coordinator.catalog.raft;

import com.google.errorprone.annotations.FormatMethod;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.CoordinatorSet;
import io.arimadb.coordinator.catalog.CoordinatorSet.Member;
import io.arimadb.coordinator.config.CoordinatorConfig;
import io.arimadb.coordinator.config.CoordinatorConfig.Peer;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.VersionRange;
import io.arimadb.rpc.proto.CoordinatorProfile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks a requested list of coordinators against the processes at its addresses, so that a mistake cannot start a generation without a majority.
 *
 * @param currentPeers the addresses that are in use
 * @param state has the settings that a new coordinator must accept
 * @param profileFetcher takes a coordinator id and its requested addresses
 */
record ChangePlanner(
        int ownId,
        List<Peer> currentPeers,
        CoordinatorSet current,
        CatalogState state,
        BiFunction<Integer, Peer, Future<CoordinatorProfile>> profileFetcher) {
    private static final Duration LOG_POLL_INTERVAL = Duration.ofMillis(200);
    private static final int MAX_LOG_POLL_COUNT = 100;
    private static final VersionRange UNREPORTED_VERSIONS =
            new VersionRange(ClusterVersion.FIRST.number(), ClusterVersion.SECOND.number());

    /** Returns the members of the next generation, or throws. */
    List<Member> planMembers(List<Peer> peers) {
        checkAddresses(peers);
        List<Future<CoordinatorProfile>> replies = IntStream.range(0, peers.size())
                .mapToObj(id -> profileFetcher.apply(id, peers.get(id)))
                .toList();
        List<Member> members = new ArrayList<>();
        List<Integer> voterIds = new ArrayList<>();
        for (int id = 0; id < peers.size(); id++) {
            Peer peer = peers.get(id);
            Optional<CoordinatorProfile> profile = waitForProfile(id, peer, replies.get(id));
            if (profile.isPresent()) {
                checkSettings(id, peer, profile.get());
            }
            boolean isVoter = id < currentPeers.size()
                    && profile.filter(found -> found.getIsVoter() && found.getGeneration() == current.getGeneration())
                            .isPresent();
            if (isVoter) {
                voterIds.add(id);
            } else if (!hasAddress(id, peer)
                    && !waitForOpenLog(id, peer, profile.orElseThrow()).getHasEmptyLog()) {
                throw createRefusal(
                        "the new coordinator %d at %s must start with an empty data directory", id, peer.rpcAddress());
            }
            members.add(new Member(
                    peer,
                    profile.isPresent() ? profile.get().getBootId() : getBootId(id),
                    isVoter || hasAddress(id, peer) ? getFirstGeneration(id) : Member.NEW));
        }
        int requiredCount = CoordinatorSet.getRequiredCopyCount(currentPeers.size(), peers.size());
        if (voterIds.size() < requiredCount) {
            throw createRefusal(
                    "the list must keep at least %d running coordinators at their positions, but keeps %s; start the others, or make the change in steps",
                    requiredCount, voterIds);
        }
        return members;
    }

    private void checkAddresses(List<Peer> peers) {
        CoordinatorConfig.checkCoordinatorCount(peers.size());
        if (Stream.of(peers.stream().map(Peer::rpcAddress), peers.stream().map(Peer::raftAddress))
                .anyMatch(addresses -> addresses.distinct().count() < peers.size())) {
            throw new ArimadbException(ErrorCode.INVALID_PARAMETER_VALUE, "two coordinators have the same address");
        }
        if (ownId >= peers.size() || !hasAddress(ownId, peers.get(ownId))) {
            throw createRefusal(
                    "the list lacks this session's coordinator, %s, at position %d; connect to a coordinator that stays",
                    currentPeers.get(ownId).rpcAddress(), ownId);
        }
    }

    private void checkSettings(int id, Peer peer, CoordinatorProfile profile) {
        String name = "coordinator %d at %s".formatted(id, peer.rpcAddress());
        VersionRange versions = profile.hasSupportedVersions()
                ? VersionRange.fromMessage(profile.getSupportedVersions())
                : UNREPORTED_VERSIONS;
        versions.checkSupport(name, state.getClusterVersion());
        if (profile.getChunkRows() != 0 && profile.getChunkRows() != state.getChunkRows()) {
            throw createRefusal(
                    "%s has --chunk-rows %d, but the cluster has %d; restart it without that option",
                    name, profile.getChunkRows(), state.getChunkRows());
        }
    }

    /** Returns nothing for a coordinator that stays and is down. */
    private Optional<CoordinatorProfile> waitForProfile(int id, Peer peer, Future<CoordinatorProfile> reply) {
        CoordinatorProfile profile;
        try {
            profile = RpcCalls.call(reply::get);
        } catch (ArimadbException e) {
            Blocking.checkInterrupted();
            if (id == ownId) {
                throw createRefusal(
                        "this session's coordinator %d does not answer at the Raft address %s (%s); correct raft_addresses",
                        id, peer.raftAddress(), e.getMessage());
            }
            if (id < currentPeers.size() && currentPeers.get(id).equals(peer)) {
                return Optional.empty();
            }
            throw createRefusal(
                    "coordinator %d does not answer at its Raft address %s (%s); start it first, with --index %d",
                    id, peer.raftAddress(), e.getMessage(), id);
        }
        if (!profile.getRpcAddress().equals(peer.rpcAddress().toString())) {
            throw createRefusal(
                    "the list has %s at position %d, but that coordinator's own --coordinators has %s",
                    peer.rpcAddress(), id, profile.getRpcAddress());
        }
        return Optional.of(profile);
    }

    /** A process answers for about a second before it has opened its log. */
    private CoordinatorProfile waitForOpenLog(int id, Peer peer, CoordinatorProfile first) {
        CoordinatorProfile profile = first;
        for (int pollCount = 0; !profile.hasHasEmptyLog(); pollCount++) {
            if (pollCount == MAX_LOG_POLL_COUNT || profile.getBootId() != first.getBootId()) {
                throw createRefusal(
                        "the new coordinator %d at %s is still starting; repeat the call", id, peer.rpcAddress());
            }
            Blocking.sleep(LOG_POLL_INTERVAL);
            profile = waitForProfile(id, peer, profileFetcher.apply(id, peer)).orElseThrow();
        }
        return profile;
    }

    private boolean hasAddress(int id, Peer peer) {
        return id < currentPeers.size() && currentPeers.get(id).rpcAddress().equals(peer.rpcAddress());
    }

    private long getBootId(int id) {
        return current.members().isEmpty() ? 0 : current.members().get(id).bootId();
    }

    private long getFirstGeneration(int id) {
        return current.members().isEmpty() ? 0 : current.members().get(id).firstGeneration();
    }

    @FormatMethod
    private static ArimadbException createRefusal(String format, Object... arguments) {
        return new ArimadbException(ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE, format.formatted(arguments));
    }
}
