package io.arimadb.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import io.arimadb.coordinator.catalog.InMemoryCatalog;
import io.arimadb.coordinator.membership.Membership;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.RpcChannels;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.rpc.proto.BlockTarget;
import io.arimadb.rpc.proto.SegmentUsage;
import io.arimadb.storage.BlockId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class ReplicaPolicyTest {
    private static final int BLOCKS_PER_WORKER = 4;

    @Property(seed = "1", tries = 30)
    void interleavedTablesAreEachBalancedOnFewReplicaSets(@ForAll @IntRange(min = 3, max = 120) int workerCount) {
        List<List<Integer>> replicaLists = placeBlocks(workerCount, _ -> true);
        assertThat(countReplicas(replicaLists).entrySet())
                .hasSize(workerCount)
                .allMatch(entry -> entry.getCount() == 3 * BLOCKS_PER_WORKER);
        assertThat(replicaLists.stream().map(Set::copyOf).distinct())
                .allMatch(replicas -> replicas.size() == 3)
                .hasSizeLessThanOrEqualTo(workerCount / 3 + 4);
    }

    @Test
    void liveWorkersShareTheBlocksOfDeadGroupsEqually() {
        List<Integer> liveIds = listIdsByGroup(60).subList(45, 60);

        assertThat(countReplicas(placeBlocks(60, liveIds::contains)).entrySet())
                .hasSize(15)
                .allMatch(
                        entry -> liveIds.contains(entry.getElement()) && entry.getCount() == 4 * 3 * BLOCKS_PER_WORKER);
    }

    @Test
    void blocksSpanTheZonesAndFillTheSmallestZoneEvenly() {
        List<List<Integer>> replicaLists = placeBlocks(createPolicy("aaaabbbccc", _ -> true), 3600);

        assertThat(replicaLists).allMatch(replicas -> countZones("aaaabbbccc", replicas) == 3);
        Multiset<Integer> counts = countReplicas(replicaLists);
        assertThat(IntStream.rangeClosed(5, 10).map(counts::count)).allMatch(count -> Math.abs(count - 1200) <= 4);
        assertThat(IntStream.rangeClosed(1, 4).map(counts::count)).allMatch(count -> count >= 596 && count <= 1204);
    }

    @Test
    void substituteOfAStoppedWorkerIsInItsZone() {
        assertThat(placeBlocks(createPolicy("abcabcabc", id -> id != 3), 80))
                .allMatch(replicas -> !replicas.contains(3) && countZones("abcabcabc", replicas) == 3);
    }

    @Test
    void remainingZonesShareTheWritesOfAStoppedOne() {
        List<List<Integer>> replicaLists = placeBlocks(createPolicy("abcabcabc", id -> id % 3 != 0), 60);

        assertThat(replicaLists).allMatch(replicas -> countZones("abcabcabc", replicas) == 2);
        assertThat(countReplicas(replicaLists).entrySet()).hasSize(6).allMatch(entry -> entry.getCount() == 30);
    }

    @Test
    void compactionKeepsOnlyHoldersOfOneReplicaSet() {
        assertThat(createPolicy("abcabc", _ -> true)
                        .chooseTarget(new BlockId(1, 0), List.of(5, 1, 2), _ -> true)
                        .getReplicaWorkerIdsList())
                .startsWith(5)
                .containsExactlyInAnyOrder(4, 5, 6);
    }

    @Test
    void lastWorkersToRegisterDoNotFormAGroup() {
        assertThat(placeBlocks(100, _ -> true)).noneMatch(replicas -> Collections.min(replicas) > 85);
    }

    @Property(seed = "1", tries = 30)
    void addedWorkerDisplacesAtMostOneOther(@ForAll @IntRange(min = 3, max = 120) int workerCount) {
        List<Integer> before = listIdsByGroup(workerCount);
        List<Integer> after = listIdsByGroup(workerCount + 1);

        assertThat(IntStream.range(0, workerCount)
                        .filter(index -> !before.get(index).equals(after.get(index))))
                .hasSizeLessThan(2);
    }

    /** A worker whose disk has failed stays live, so only an attempt shows which workers can take a block. */
    @Test
    void everyLiveWorkerCanReplaceAReplicaOfAWrite() {
        BlockTarget target = createPolicy(12, id -> id != 5).chooseTarget("table", new BlockId(1, 0));

        assertThat(Iterables.concat(target.getReplicaWorkerIdsList(), target.getSpareWorkerIdsList()))
                .containsExactlyInAnyOrder(1, 2, 3, 4, 6, 7, 8, 9, 10, 11, 12);
    }

    private static List<Integer> listIdsByGroup(int workerCount) {
        return createPolicy(workerCount, _ -> true).getGroups().listMembers();
    }

    private static Multiset<Integer> countReplicas(List<List<Integer>> replicaLists) {
        return HashMultiset.create(Iterables.concat(replicaLists));
    }

    private static ReplicaPolicy createPolicy(int workerCount, IntPredicate isLive) {
        return createPolicy("a".repeat(workerCount), isLive);
    }

    private static long countZones(String zones, List<Integer> workerIds) {
        return workerIds.stream().map(id -> zones.charAt(id - 1)).distinct().count();
    }

    /** Each character of {@code zones} is the zone of one worker. */
    private static ReplicaPolicy createPolicy(String zones, IntPredicate isLive) {
        List<SegmentUsage> segments =
                List.of(SegmentUsage.newBuilder().setDiskBudgetBytes(1 << 30).build());
        Membership membership = new FixedMembership(IntStream.rangeClosed(1, zones.length())
                .mapToObj(id -> new WorkerStatus(
                        id,
                        new NodeAddress("127.0.0.1", id),
                        zones.substring(id - 1, id),
                        isLive.test(id),
                        false,
                        1,
                        1,
                        0,
                        segments))
                .toList());
        return new ReplicaPolicy(
                new InMemoryCatalog(3), membership, new WorkerDirectory(new RpcChannels(null)).getScheduler());
    }

    private static List<List<Integer>> placeBlocks(int workerCount, IntPredicate isLive) {
        return placeBlocks(createPolicy(workerCount, isLive), BLOCKS_PER_WORKER * workerCount);
    }

    private static List<List<Integer>> placeBlocks(ReplicaPolicy policy, int blockCount) {
        List<List<Integer>> replicaLists = new ArrayList<>();
        for (int sequence = 0; sequence < blockCount; sequence++) {
            replicaLists.add(
                    policy.chooseTarget("first", new BlockId(1, sequence)).getReplicaWorkerIdsList());
            policy.chooseTarget("second", new BlockId(2, sequence));
        }
        return replicaLists;
    }

    private record FixedMembership(List<WorkerStatus> workers) implements Membership {
        @Override
        public List<WorkerStatus> getWorkers() {
            return workers;
        }

        @Override
        public Optional<WorkerStatus> getStatus(int workerId) {
            return Optional.of(workers.get(workerId - 1));
        }
    }
}
