package io.arimadb.coordinator.placement;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The replica groups at one moment, and their <i>replica sets</i>: the only combinations of workers that store a block
 * for long. Each member is the first worker of one set. A group of {@code replication_factor} workers has a single set,
 * in as many orders. Immutable.
 */
public final class ReplicaGroups {
    private final List<List<Integer>> groups;
    private final Map<Integer, String> zonesByWorkerId;
    private final int replicationFactor;
    private final long zoneCount;
    private final Map<Integer, Member> members = new LinkedHashMap<>();
    private final Set<Set<Integer>> replicaSets = new HashSet<>();

    /** The members of each group in order of zone, so that equal positions in equal groups have the same zone. */
    private final List<List<Integer>> rings = new ArrayList<>();

    private record Member(
            int groupIndex, List<Integer> replicaSet, List<List<Integer>> containingSets, double weight) {}

    /** {@code zonesByWorkerId} may include workers that are in no group. */
    ReplicaGroups(List<List<Integer>> groups, Map<Integer, String> zonesByWorkerId, int replicationFactor) {
        this.groups = groups;
        this.zonesByWorkerId = zonesByWorkerId;
        this.replicationFactor = replicationFactor;
        groups.forEach(this::addGroup);
        zoneCount = countZones(members.keySet());
    }

    /** Returns the ids of each group's members, as the catalog stores them. */
    public List<List<Integer>> getGroups() {
        return groups;
    }

    /** Returns the members of all groups, with those of one group adjacent. */
    public List<Integer> listMembers() {
        return List.copyOf(members.keySet());
    }

    public Optional<Integer> findGroupIndex(int workerId) {
        return findMember(workerId).map(Member::groupIndex);
    }

    /** Returns the set that starts with {@code workerId}, or only that worker if it is in no group. */
    public List<Integer> getReplicaSet(int workerId) {
        return findMember(workerId).map(Member::replicaSet).orElse(List.of(workerId));
    }

    public List<List<Integer>> listContainingSets(int workerId) {
        return findMember(workerId).map(Member::containingSets).orElse(List.of());
    }

    public boolean isReplicaSet(Collection<Integer> workerIds) {
        return replicaSets.contains(Set.copyOf(workerIds));
    }

    /**
     * Returns the relative share of all blocks of which the worker is the first replica, from 0 for a worker in no group
     * to 1. With these shares, the fullest members of all groups store the same amount.
     */
    public double getWeight(int workerId) {
        return findMember(workerId).map(Member::weight).orElse(0.0);
    }

    /** Returns whether {@code workerIds} are in as many zones as a replica set. */
    public boolean isSpread(Collection<Integer> workerIds) {
        return countZones(workerIds) >= Math.min(zoneCount, replicationFactor);
    }

    /** Returns {@code chosenIds}, followed by the other candidates. Each is the first of those whose zones have the fewest before it. */
    public List<Integer> spreadOverZones(List<Integer> chosenIds, List<Integer> candidateIds) {
        Multiset<String> zones = HashMultiset.create(Lists.transform(chosenIds, this::getZone));
        Set<Integer> remainingIds = new LinkedHashSet<>(candidateIds);
        chosenIds.forEach(remainingIds::remove);
        Multimap<Integer, Integer> idsByEarlierCount =
                MultimapBuilder.treeKeys().arrayListValues().build();
        remainingIds.forEach(workerId -> idsByEarlierCount.put(zones.add(getZone(workerId), 1), workerId));
        return ImmutableList.copyOf(Iterables.concat(chosenIds, idsByEarlierCount.values()));
    }

    /** Returns all members, starting with the worker's group. The order is fixed, so substitutes add few combinations of workers. */
    List<Integer> listMembersFrom(int workerId) {
        int groupIndex = findGroupIndex(workerId).orElse(workerId);
        int position = members.containsKey(workerId) ? rings.get(groupIndex).indexOf(workerId) : 0;
        return IntStream.range(0, rings.size())
                .mapToObj(offset -> rotateRing(rings.get((groupIndex + offset) % rings.size()), position))
                .flatMap(List::stream)
                .toList();
    }

    String getZone(int workerId) {
        return zonesByWorkerId.getOrDefault(workerId, "");
    }

    long countZones(Collection<Integer> workerIds) {
        return workerIds.stream().map(this::getZone).distinct().count();
    }

    /** A member's set takes its successors from its own zone, and the least used members from the others. */
    private void addGroup(List<Integer> memberIds) {
        List<Integer> ring = ImmutableList.sortedCopyOf(Comparator.comparing(this::getZone), memberIds);
        Multiset<Integer> useCounts = HashMultiset.create();
        List<List<Integer>> sets = new ArrayList<>();
        ListMultimap<Integer, List<Integer>> setsByMember = ArrayListMultimap.create();
        for (int position = 0; position < ring.size(); position++) {
            String zone = getZone(ring.get(position));
            List<Integer> candidateIds = rotateRing(ring, position);
            candidateIds.sort(Comparator.comparingInt(id -> getZone(id).equals(zone) ? -1 : useCounts.count(id)));
            List<Integer> set =
                    List.copyOf(spreadOverZones(List.of(), candidateIds).subList(0, replicationFactor));
            useCounts.addAll(set.subList(1, set.size()));
            sets.add(set);
            if (replicaSets.add(Set.copyOf(set))) {
                set.forEach(workerId -> setsByMember.put(workerId, set));
            }
        }
        double weight = (double) replicationFactor
                / (1 + ring.stream().mapToInt(useCounts::count).max().orElseThrow());
        for (List<Integer> set : sets) {
            members.put(set.getFirst(), new Member(rings.size(), set, setsByMember.get(set.getFirst()), weight));
        }
        rings.add(ring);
    }

    private Optional<Member> findMember(int workerId) {
        return Optional.ofNullable(members.get(workerId));
    }

    private static List<Integer> rotateRing(List<Integer> ring, int firstPosition) {
        List<Integer> rotated = new ArrayList<>(ring);
        Collections.rotate(rotated, -firstPosition);
        return rotated;
    }
}
