package io.arimadb.coordinator.catalog;

import static java.util.Comparator.comparingLong;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.proto.UndoCommand;
import io.arimadb.storage.BlockId;
import java.util.Collections;
import java.util.List;

/** Applies one {@link UndoCommand}, which was sent at {@code timeMicros}. */
record UndoExecutor(CatalogState previous, StateBuilder next, UndoCommand command, long timeMicros) {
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
        TableSnapshot table = point.table().copyRows(++next.lastTableId, name, owner.name());
        for (BlockId blockId : table.blocksById().keySet()) {
            next.blocks = next.blocks.shareBlock(blockId);
        }
        next.putTable(table);
        next.undo = next.undo.withSince(table.id(), timeMicros);
        return point.removedMicros();
    }

    private RestorePoint choosePoint(UndoCommand.RestoreTable restore) {
        List<RestorePoint> points = listOwnedPoints(restore.getTableName());
        if (points.isEmpty()) {
            throw new ArimadbException(
                    ErrorCode.UNDEFINED_OBJECT,
                    "table \"%s\" has no restore point: no rows were removed from a table of that name, or they are no longer retained"
                            .formatted(restore.getTableName()));
        }
        if (!restore.hasAsOfMicros()) {
            return Collections.max(points, comparingLong(RestorePoint::removedMicros));
        }
        return points.stream()
                .filter(point -> point.coversTime(restore.getAsOfMicros()))
                .findFirst()
                .orElseThrow(() -> new ArimadbException(
                        ErrorCode.UNDEFINED_OBJECT,
                        ("no restore point of table \"%s\" covers as_of: the table did not exist then, has lost no rows since, or the"
                                        + " rows are no longer retained; pass a removed_at from arimadb_restore_points")
                                .formatted(restore.getTableName())));
    }

    private long purgeTable(String name) {
        List<RestorePoint> points = listOwnedPoints(name);
        next.undo = next.undo.removePoints(points);
        return points.size();
    }

    private long discardPoints(UndoCommand.Discard discard) {
        discard.getPointsList()
                .forEach(point -> next.undo = next.undo.removePoint(point.getTableId(), point.getVersion()));
        return 0;
    }

    /** A name can have had tables of several owners. Throws if it has restore points, but none for the actor. */
    private List<RestorePoint> listOwnedPoints(String name) {
        UserIdentity actor = getActor();
        boolean isAdministrator = previous.users.getUser(actor).isAdministrator();
        List<RestorePoint> points = previous.undo
                .streamPoints()
                .filter(point -> point.table().name().equals(name))
                .toList();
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
