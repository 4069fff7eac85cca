package io.arimadb.coordinator.placement;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Divides workers into as many disjoint replica groups as can each spread a block over the zones as evenly as the whole
 * cluster could. Workers stay in their earlier groups where possible. See journal/replica-groups.md.
 */
final class GroupPlanner {
    /** A cluster of up to this many workers keeps the order of their ids. */
    private static final int UNSHUFFLED_COUNT = 9;

    private final SortedMap<Integer, String> zonesByWorkerId;
    private final Multiset<String> zoneSizes;
    private final int replicationFactor;
    private final int maxReplicasPerZone;
    private final List<Group> groups = new ArrayList<>();

    private GroupPlanner(SortedMap<Integer, String> zonesByWorkerId, int replicationFactor) {
        this.zonesByWorkerId = zonesByWorkerId;
        this.replicationFactor = replicationFactor;
        zoneSizes = TreeMultiset.create(zonesByWorkerId.values());
        int limit = 1;
        while (countUpTo(zoneSizes, limit) < replicationFactor) {
            limit++;
        }
        maxReplicasPerZone = limit;
    }

    /**
     * Returns groups that contain each of the workers once, or none if there are fewer than {@code replicationFactor}.
     * Planning from the result returns it unchanged.
     */
    static List<List<Integer>> planGroups(
            List<List<Integer>> earlierGroups, SortedMap<Integer, String> zonesByWorkerId, int replicationFactor) {
        return replicationFactor < 1 || zonesByWorkerId.size() < replicationFactor
                ? List.of()
                : new GroupPlanner(zonesByWorkerId, replicationFactor).updateGroups(earlierGroups);
    }

    private List<List<Integer>> updateGroups(List<List<Integer>> earlierGroups) {
        for (List<Integer> memberIds : earlierGroups) {
            groups.add(new Group());
            memberIds.stream().filter(zonesByWorkerId::containsKey).forEach(groups.getLast()::addMember);
        }
        int groupCount = computeGroupCount();
        while (groups.size() > groupCount) {
            groups.remove(Collections.min(groups.reversed(), Comparator.comparingInt(Group::getSize)));
        }
        while (groups.size() < groupCount) {
            groups.add(new Group());
        }
        List<Integer> ungroupedIds = shuffleWorkers();
        ungroupedIds.removeAll(
                groups.stream().flatMap(group -> group.memberIds.stream()).collect(Collectors.toSet()));
        ungroupedIds.forEach(workerId -> chooseGroup(getZone(workerId)).addMember(workerId));
        if (hasSeveralZones()) {
            zoneSizes.elementSet().forEach(this::balanceZone);
        }
        groups.forEach(this::completeGroup);
        return groups.stream().map(group -> List.copyOf(group.memberIds)).toList();
    }

    /** Each group needs {@code maxReplicasPerZone - 1} workers of every zone, or all that a smaller zone has. */
    private int computeGroupCount() {
        int groupCount = zonesByWorkerId.size() / replicationFactor;
        for (Multiset.Entry<String> zone : zoneSizes.entrySet()) {
            if (maxReplicasPerZone > 1) {
                groupCount = Math.min(groupCount, Math.max(1, zone.getCount() / (maxReplicasPerZone - 1)));
            }
        }
        while (countUpTo(zoneSizes, maxReplicasPerZone * groupCount) < groupCount * replicationFactor) {
            groupCount--;
        }
        return groupCount;
    }

    /**
     * Machines that start together get their ids in order of speed, so groups of consecutive ids would leave some blocks
     * without a fast replica. Releases up to 0.5.2 formed their groups in this order, so an upgrade moves no block.
     */
    private List<Integer> shuffleWorkers() {
        List<Integer> workerIds = new ArrayList<>(zonesByWorkerId.keySet());
        for (int index = UNSHUFFLED_COUNT; index < workerIds.size(); index++) {
            Collections.swap(workerIds, index, new SplittableRandom(workerIds.get(index)).nextInt(index + 1));
        }
        return workerIds;
    }

    /** The workers that no group needs join the same one, which gives the fewest replica sets. */
    private Group chooseGroup(String zone) {
        Comparator<Group> order = Comparator.<Group>comparingInt(group -> hasSeveralZones() ? group.countZone(zone) : 0)
                .thenComparing(Group::isComplete)
                .thenComparingInt(group -> -group.getSize());
        Group first = Collections.min(groups, order);
        return first.isComplete() ? Collections.min(groups.reversed(), order) : first;
    }

    /** Moves workers of {@code zone} until the groups' counts of them differ by at most one. */
    private void balanceZone(String zone) {
        while (true) {
            Group source = Collections.max(groups, Comparator.comparingInt(group -> group.countZone(zone)));
            Group target = chooseGroup(zone);
            if (source.countZone(zone) - target.countZone(zone) < 2) {
                return;
            }
            target.addMember(source.removeLastMember(zone::equals));
        }
    }

    /** The group count ensures that another group has a surplus member, in a zone of which it has more than {@code group}. */
    private void completeGroup(Group group) {
        while (!group.isComplete()) {
            Group source = Collections.max(groups, Comparator.comparingInt(Group::countUsableMembers));
            group.addMember(source.removeLastMember(
                    zone -> group.countZone(zone) < Math.min(source.countZone(zone), maxReplicasPerZone)));
        }
    }

    private boolean hasSeveralZones() {
        return zoneSizes.elementSet().size() > 1;
    }

    private String getZone(int workerId) {
        return requireNonNull(zonesByWorkerId.get(workerId));
    }

    private static int countUpTo(Multiset<String> zones, int maxCountPerZone) {
        return zones.entrySet().stream()
                .mapToInt(zone -> Math.min(zone.getCount(), maxCountPerZone))
                .sum();
    }

    private final class Group {
        /** In the order of joining. The last member is the first to leave, since the others shared blocks before it came. */
        final List<Integer> memberIds = new ArrayList<>();

        private final Multiset<String> zones = HashMultiset.create();

        void addMember(int workerId) {
            memberIds.add(workerId);
            zones.add(getZone(workerId));
        }

        int removeLastMember(Predicate<String> zoneFilter) {
            Integer workerId = memberIds.reversed().stream()
                    .filter(memberId -> zoneFilter.test(getZone(memberId)))
                    .findFirst()
                    .orElseThrow();
            memberIds.remove(workerId);
            zones.remove(getZone(workerId));
            return workerId;
        }

        int getSize() {
            return memberIds.size();
        }

        int countZone(String zone) {
            return zones.count(zone);
        }

        int countUsableMembers() {
            return hasSeveralZones() ? countUpTo(zones, maxReplicasPerZone) : getSize();
        }

        boolean isComplete() {
            return getSize() >= replicationFactor && countUsableMembers() >= replicationFactor;
        }
    }
}
