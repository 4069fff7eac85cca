package io.arimadb.coordinator.catalog;

import com.google.common.collect.Lists;
import io.arimadb.rpc.proto.StoredUndo;
import java.util.Optional;
import org.pcollections.PSortedMap;
import org.pcollections.PVector;
import org.pcollections.TreePMap;
import org.pcollections.TreePVector;

/**
 * Which table had a name at a past time, from cluster version 3.
 *
 * @param releases in commit order; has all that are later than {@code startMicros}
 * @param renamedMicrosByTableId for each table that was renamed after its last removal, the time of its last RENAME
 */
record NameHistory(PVector<Release> releases, long startMicros, PSortedMap<Long, Long> renamedMicrosByTableId) {
    static final NameHistory EMPTY = new NameHistory(TreePVector.empty(), 0, TreePMap.empty());

    /** A RENAME or DROP, which has freed {@code name}. */
    record Release(String name, long tableIdentity, long timeMicros) {}

    static NameHistory fromMessage(StoredUndo.Names message) {
        return new NameHistory(
                TreePVector.from(Lists.transform(
                        message.getReleasesList(),
                        release ->
                                new Release(release.getName(), release.getTableIdentity(), release.getTimeMicros()))),
                message.getStartMicros(),
                TreePMap.from(message.getRenamedMicrosByTableIdMap()));
    }

    StoredUndo.Names toMessage() {
        StoredUndo.Names.Builder message = StoredUndo.Names.newBuilder()
                .setStartMicros(startMicros)
                .putAllRenamedMicrosByTableId(renamedMicrosByTableId);
        releases.forEach(release -> message.addReleasesBuilder()
                .setName(release.name)
                .setTableIdentity(release.tableIdentity)
                .setTimeMicros(release.timeMicros));
        return message.build();
    }

    /**
     * Returns the identity of the table that had {@code name} at {@code timeMicros}, or if none had, of the next that got it. Returns nothing
     * if the history does not reach back that far.
     */
    Optional<Long> findHolder(String name, long timeMicros, Optional<TableSnapshot> currentHolder) {
        return releases.stream()
                .filter(release -> release.name.equals(name) && release.timeMicros >= timeMicros)
                .map(Release::tableIdentity)
                .findFirst()
                .or(() -> currentHolder.map(table -> table.identity().value()))
                .filter(_ -> timeMicros > startMicros);
    }

    /** Returns 0 if the table was not renamed after its last removal. */
    long getRenamedMicros(long tableId) {
        return renamedMicrosByTableId.getOrDefault(tableId, 0L);
    }

    NameHistory withStart(long timeMicros) {
        return new NameHistory(releases, timeMicros, renamedMicrosByTableId);
    }

    NameHistory withRename(long tableId, long timeMicros) {
        return new NameHistory(releases, startMicros, renamedMicrosByTableId.plus(tableId, timeMicros));
    }

    NameHistory withoutRename(long tableId) {
        return new NameHistory(releases, startMicros, renamedMicrosByTableId.minus(tableId));
    }

    /** Forgets the oldest release once there are as many as a cluster can have restore points. */
    NameHistory addRelease(Release release) {
        return releases.size() < UndoRegistry.MAX_POINT_COUNT
                ? new NameHistory(releases.plus(release), startMicros, renamedMicrosByTableId)
                : new NameHistory(
                        releases.minus(0).plus(release),
                        Math.max(startMicros, releases.getFirst().timeMicros),
                        renamedMicrosByTableId);
    }
}
