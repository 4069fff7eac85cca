package io.arimadb.coordinator.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.arimadb.coordinator.catalog.CoordinatorSet;
import io.arimadb.coordinator.catalog.InMemoryCatalog;
import io.arimadb.coordinator.config.CoordinatorConfig;
import io.arimadb.coordinator.config.CoordinatorConfig.Peer;
import io.arimadb.rpc.VersionRange;
import io.arimadb.rpc.proto.CoordinatorProfile;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Replaces the last of three coordinators by a process that has opened its log by the third request. */
class ChangePlannerTest {
    private static final List<Peer> CURRENT = CoordinatorConfig.parsePeers(List.of("a", "b", "c"), List.of(), 7401);
    private static final List<Peer> NEXT = CoordinatorConfig.parsePeers(List.of("a", "b", "d"), List.of(), 7401);

    private final Multiset<Integer> requestedIds = ConcurrentHashMultiset.create();
    private Consumer<CoordinatorProfile.Builder> newProfileEditor = _ -> {};

    @Test
    void waitsUntilANewCoordinatorHasOpenedItsLog() {
        assertThat(createPlanner(true).planMembers(NEXT))
                .map(CoordinatorSet.Member::peer)
                .isEqualTo(NEXT);
    }

    @Test
    void refusesANewCoordinatorWhoseLogHasRecords() {
        assertThatThrownBy(() -> createPlanner(false).planMembers(NEXT))
                .hasMessageContaining("must start with an empty data directory");
    }

    @Test
    void refusesANewCoordinatorOfAReleaseWithoutTheClusterVersion() {
        newProfileEditor = CoordinatorProfile.Builder::clearSupportedVersions;
        assertThatThrownBy(() -> createPlanner(true).planMembers(NEXT))
                .hasMessageContaining("supports cluster versions 1 to 2");
    }

    @Test
    void refusesANewCoordinatorWithOtherChunkRows() {
        newProfileEditor = profile -> profile.setChunkRows(7);
        assertThatThrownBy(() -> createPlanner(true).planMembers(NEXT)).hasMessageContaining("has --chunk-rows 7");
    }

    private ChangePlanner createPlanner(boolean isNewLogEmpty) {
        return new ChangePlanner(0, CURRENT, CoordinatorSet.ORIGINAL, new InMemoryCatalog(1).read(), (id, peer) -> {
            CoordinatorProfile.Builder profile = CoordinatorProfile.newBuilder()
                    .setRpcAddress(peer.rpcAddress().toString())
                    .setSupportedVersions(VersionRange.SUPPORTED.toMessage());
            if (CURRENT.contains(peer)) {
                profile.setIsVoter(true).setHasEmptyLog(false);
            } else if (requestedIds.add(id, 1) >= 2) {
                profile.setHasEmptyLog(isNewLogEmpty);
            }
            if (!CURRENT.contains(peer)) {
                newProfileEditor.accept(profile);
            }
            return CompletableFuture.completedFuture(profile.build());
        });
    }
}
