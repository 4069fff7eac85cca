package io.arimadb.coordinator.catalog;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Lists;
import io.arimadb.rpc.proto.StoredReplicaGroups;
import java.util.List;
import java.util.Set;

/**
 * The replica groups that the leader has last stored.
 *
 * @param groups the ids of each group's members, in the order in which they joined it
 * @param failedWorkerIds the workers that are left out of the groups until they return
 */
public record GroupAssignment(List<List<Integer>> groups, Set<Integer> failedWorkerIds) {
    public static final GroupAssignment EMPTY = new GroupAssignment(List.of(), Set.of());

    public GroupAssignment {
        groups = groups.stream().map(List::copyOf).toList();
        failedWorkerIds = ImmutableSortedSet.copyOf(failedWorkerIds);
    }

    static GroupAssignment fromMessage(StoredReplicaGroups message) {
        return new GroupAssignment(
                Lists.transform(message.getGroupsList(), StoredReplicaGroups.Group::getWorkerIdsList),
                Set.copyOf(message.getFailedWorkerIdsList()));
    }

    StoredReplicaGroups toMessage() {
        StoredReplicaGroups.Builder message = StoredReplicaGroups.newBuilder().addAllFailedWorkerIds(failedWorkerIds);
        groups.forEach(workerIds -> message.addGroupsBuilder().addAllWorkerIds(workerIds));
        return message.build();
    }
}
