package io.arimadb.coordinator.catalog;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.proto.CatalogRecord;
import io.arimadb.rpc.proto.UndoCommand;
import io.arimadb.storage.BlockId;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Applies the {@link UndoCommand} of {@code record}. */
record UndoExecutor(CatalogState previous, StateBuilder next, UndoCommand command, CatalogRecord record) {
    /** Returns the point that the restore of {@code command} would use in {@code state}, or nothing if it would be refused. */
    static Optional<RestorePoint> findPoint(CatalogState state, UndoCommand command) {
        try {
            return Optional.of(
                    new UndoExecutor(state, new StateBuilder(state), command, CatalogRecord.getDefaultInstance())
                            .choosePoint(command.getRestoreTable()));
        } catch (ArimadbException _) {
            return Optional.empty();
        }
    }

    /** Returns the result that {@link UndoCommands} describes. */
    long executeCommand() {
        return switch (command.getKindCase()) {
            case SET_RETENTION_MICROS -> setRetention(command.getSetRetentionMicros());
            case RESTORE_TABLE -> restoreTable(command.getRestoreTable());
            case PURGE_TABLE -> purgeTable(command.getPurgeTable());
            case DISCARD -> discardPoints(command.getDiscard());
            case KIND_NOT_SET -> throw new IllegalArgumentException("undo command has no kind");
        };
    }

    private long setRetention(long retentionMicros) {
        previous.users.checkAdministrator(getActor(), "set the retention time");
        next.undo = next.undo.withRetention(retentionMicros);
        return 0;
    }

    private long restoreTable(UndoCommand.RestoreTable restore) {
        RestorePoint point = choosePoint(restore);
        String name = restore.getOutputTable();
        if (next.tables.containsKey(name) || next.views.containsKey(name)) {
            throw new ArimadbException(
                    ErrorCode.DUPLICATE_TABLE,
                    "table \"%s\" already exists; pass another name as output_table".formatted(name));
        }
        UserIdentity owner = previous.users.hasUser(point.owner()) ? point.owner() : getActor();
        TableSnapshot table = new IdentityAssigner(next, record)
                .identifyTable(point.table()
                        .copyRows(++next.lastTableId, name, owner.name())
                        .withIdentity(TableIdentity.NONE.withSearchIdentity(
                                point.table().identity().searchIdentity())));
        for (BlockId blockId : table.blocksById().keySet()) {
            next.blocks = next.blocks.shareBlock(blockId, previous.getClusterVersion());
        }
        next.putTable(table);
        next.undo = next.undo.withSince(table.id(), record.getTimeMicros());
        return point.removedMicros();
    }

    /** Without {@code as_of}, a point of a table's earlier name counts only if the name has no point of its own. */
    private RestorePoint choosePoint(UndoCommand.RestoreTable restore) {
        String name = restore.getTableName();
        Predicate<RestorePoint> hasName = matchName(name);
        Predicate<RestorePoint> isOfHolder =
                restore.hasAsOfMicros() ? matchHolder(name, restore.getAsOfMicros()) : matchLatestName(name);
        List<RestorePoint> points = listOwnedPoints(name, hasName.or(isOfHolder));
        if (points.isEmpty()) {
            throw new ArimadbException(
                    ErrorCode.UNDEFINED_OBJECT,
                    "table \"%s\" has no restore point: no rows were removed from a table of that name, or they are no longer retained"
                            .formatted(name));
        }
        if (!restore.hasAsOfMicros()) {
            return Collections.max(points, comparing(hasName::test).thenComparingLong(RestorePoint::removedMicros));
        }
        long asOfMicros = restore.getAsOfMicros();
        List<RestorePoint> covering =
                points.stream().filter(point -> point.coversTime(asOfMicros)).toList();
        // The points of one name overlap if its tables were renamed before cluster version 3.
        return covering.stream()
                .filter(hasName.and(point -> point.getNamedSinceMicros() < asOfMicros))
                .min(comparingLong(point ->
                        hasIdentities() ? point.removedMicros() : point.table().id()))
                .or(() -> covering.stream().filter(isOfHolder).findFirst())
                .orElseThrow(() -> new ArimadbException(
                        ErrorCode.UNDEFINED_OBJECT,
                        ("no restore point of table \"%s\" covers as_of: the table did not exist then, has lost no rows since, or the"
                                        + " rows are no longer retained; pass a removed_at from arimadb_restore_points")
                                .formatted(name)));
    }

    private static Predicate<RestorePoint> matchName(String name) {
        return point -> point.table().name().equals(name);
    }

    /** Matches the points of the table that {@link NameHistory#findHolder} returns. */
    private Predicate<RestorePoint> matchHolder(String name, long timeMicros) {
        Optional<Long> holder = previous.undo.names().findHolder(name, timeMicros, previous.findTable(name));
        return point -> hasIdentities()
                && holder.equals(Optional.of(point.table().identity().value()));
    }

    /** Matches all points of the table that is called {@code name}, and of the tables that were dropped under that name. */
    private Predicate<RestorePoint> matchLatestName(String name) {
        Map<Long, String> namesByIdentity = new HashMap<>();
        Stream.concat(previous.undo.streamPoints().map(RestorePoint::table), previous.getTables().stream())
                .forEachOrdered(table -> namesByIdentity.put(table.identity().value(), table.name()));
        return point -> hasIdentities()
                && name.equals(namesByIdentity.get(point.table().identity().value()));
    }

    private boolean hasIdentities() {
        return previous.getClusterVersion().isAtLeast(ClusterVersion.THIRD);
    }

    private long purgeTable(String name) {
        List<RestorePoint> points = listOwnedPoints(name, matchName(name).or(matchLatestName(name)));
        next.undo = next.undo.removePoints(points);
        return points.size();
    }

    private long discardPoints(UndoCommand.Discard discard) {
        discard.getPointsList()
                .forEach(point -> next.undo = next.undo.removePoint(point.getTableId(), point.getVersion()));
        return 0;
    }

    /** A name can have had tables of several owners. Throws if it has restore points, but none for the actor. */
    private List<RestorePoint> listOwnedPoints(String name, Predicate<RestorePoint> filter) {
        UserIdentity actor = getActor();
        boolean isAdministrator = previous.users.getUser(actor).isAdministrator();
        List<RestorePoint> points = previous.undo.streamPoints().filter(filter).toList();
        List<RestorePoint> owned = points.stream()
                .filter(point -> isAdministrator || point.owner().equals(actor))
                .toList();
        if (owned.isEmpty() && !points.isEmpty()) {
            previous.users.checkOwner(actor, points.getLast().owner(), "table \"" + name + "\"");
        }
        return owned;
    }

    private UserIdentity getActor() {
        return new UserIdentity(command.getActor(), command.getActorId());
    }
}
