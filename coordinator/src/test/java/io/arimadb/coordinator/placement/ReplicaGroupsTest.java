package io.arimadb.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaGroupsTest {
    /** Each character of {@code zones} is the zone of one worker, and {@code -} is none. */
    @ParameterizedTest
    @CsvSource({
        "abcabcabc, 3, 3, 3",
        "aaabbbccc, 3, 3, 3",
        "--------------, 3, 4, 8",
        "aaaabbbccc, 3, 3, 4",
        "aaaaaabbbccc, 3, 3, 6",
        "aaabbb, 3, 2, 2",
        "aaaaab, 3, 1, 5",
        "aabbccddeeff, 3, 4, 4",
        "ab-ab-, 3, 2, 2",
        "abcabc, 2, 3, 3",
        "abcabc, 1, 6, 6",
        "ab, 3, 0, 0"
    })
    void formsAsManyGroupsAsTheZonesAllow(String zones, int replicationFactor, int groupCount, int replicaSetCount) {
        SortedMap<Integer, String> workers = new TreeMap<>();
        zones.chars().forEach(zone -> workers.put(workers.size() + 1, zone == '-' ? "" : Character.toString(zone)));

        ReplicaGroups groups = createGroups(List.of(), workers, replicationFactor);

        assertThat(groups.getGroups()).hasSize(groupCount);
        assertThat(listReplicaSets(groups)).hasSize(replicaSetCount);
    }

    @Property(seed = "1", tries = 300)
    void everyReplicaSetIsSpreadEvenlyAfterAnyChanges(@ForAll long seed) {
        Random random = new Random(seed);
        int replicationFactor = random.nextInt(1, 6);
        int zoneCount = random.nextInt(1, 7);
        SortedMap<Integer, String> workers = new TreeMap<>();
        List<List<Integer>> stored = List.of();
        for (int step = 0; step < 20; step++) {
            for (int count = random.nextInt(1, 8); count > 0; count--) {
                // An existing id changes its zone. Zones with low numbers are larger.
                workers.put(random.nextInt(1, 40), "zone-" + random.nextInt(1 + random.nextInt(zoneCount)));
                workers.remove(random.nextInt(1, 60));
            }
            ReplicaGroups groups = createGroups(stored, workers, replicationFactor);
            stored = groups.getGroups();

            if (workers.size() >= replicationFactor) {
                assertThat(Iterables.concat(stored)).containsExactlyInAnyOrderElementsOf(workers.keySet());
            }
            assertThat(GroupPlanner.planGroups(stored, workers, replicationFactor))
                    .isEqualTo(stored);
            for (Set<Integer> set : listReplicaSets(groups)) {
                assertThat(set).hasSize(replicationFactor);
                assertIsSpreadEvenly(set, workers);
            }
        }
    }

    @Test
    void newWorkerTakesThePositionOfOneThatLeft() {
        SortedMap<Integer, String> workers = createWorkers(12, 3);
        List<List<Integer>> before = GroupPlanner.planGroups(List.of(), workers, 3);
        workers.put(13, workers.remove(5));

        assertThat(GroupPlanner.planGroups(before, workers, 3))
                .map(Set::copyOf)
                .isEqualTo(before.stream()
                        .map(group -> Set.copyOf(Lists.transform(group, id -> id == 5 ? 13 : id)))
                        .toList());
    }

    @Property(seed = "1", tries = 40)
    void addedOrRemovedWorkerChangesAtMostThreeGroups(
            @ForAll @IntRange(min = 7, max = 120) int workerCount, @ForAll boolean hasZones) {
        int zoneCount = hasZones ? 3 : 1;
        List<List<Integer>> before = GroupPlanner.planGroups(List.of(), createWorkers(workerCount, zoneCount), 3);

        for (int newCount : List.of(workerCount - 1, workerCount + 1)) {
            assertThat(GroupPlanner.planGroups(before, createWorkers(newCount, zoneCount), 3))
                    .filteredOn(group -> !before.contains(group))
                    .hasSizeLessThanOrEqualTo(3);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void thousandWorkersHaveFewReplicaSets(int zoneCount) {
        SortedMap<Integer, String> workers = createWorkers(1000, zoneCount);

        Set<Set<Integer>> sets = listReplicaSets(createGroups(List.of(), workers, 3));

        assertThat(sets).hasSizeBetween(333, 336).allSatisfy(set -> assertIsSpreadEvenly(set, workers));
    }

    /** The expected sets are those that release 0.5.2 gave 14 workers. */
    @Test
    void upgradedClusterKeepsItsReplicaSets() {
        assertThat(listReplicaSets(createGroups(List.of(), createWorkers(14, 1), 3)))
                .containsExactlyInAnyOrder(
                        Set.of(1, 2, 3),
                        Set.of(12, 5, 6),
                        Set.of(7, 8, 9),
                        Set.of(14, 13, 4),
                        Set.of(13, 4, 10),
                        Set.of(4, 10, 11),
                        Set.of(10, 11, 14),
                        Set.of(11, 14, 13));
    }

    /** No zone that has a further worker has two replicas fewer than another. */
    private static void assertIsSpreadEvenly(Set<Integer> set, Map<Integer, String> workers) {
        Multiset<String> replicaCounts = HashMultiset.create(Iterables.transform(set, workers::get));
        int maxCount =
                replicaCounts.stream().mapToInt(replicaCounts::count).max().orElseThrow();
        workers.forEach(
                (workerId, zone) -> assertThat(set.contains(workerId) || replicaCounts.count(zone) >= maxCount - 1)
                        .as("%s in %s", set, workers)
                        .isTrue());
    }

    private static SortedMap<Integer, String> createWorkers(int workerCount, int zoneCount) {
        SortedMap<Integer, String> workers = new TreeMap<>();
        IntStream.rangeClosed(1, workerCount).forEach(id -> workers.put(id, "zone-" + id % zoneCount));
        return workers;
    }

    private static ReplicaGroups createGroups(
            List<List<Integer>> stored, SortedMap<Integer, String> workers, int replicationFactor) {
        return new ReplicaGroups(
                GroupPlanner.planGroups(stored, workers, replicationFactor), workers, replicationFactor);
    }

    private static Set<Set<Integer>> listReplicaSets(ReplicaGroups groups) {
        return groups.listMembers().stream()
                .map(workerId -> Set.copyOf(groups.getReplicaSet(workerId)))
                .collect(Collectors.toSet());
    }
}
