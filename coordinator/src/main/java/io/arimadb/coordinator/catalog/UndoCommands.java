package io.arimadb.coordinator.catalog;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.rpc.proto.UndoCommand;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Creates the catalog's commands on {@link RestorePoint}s. */
public final class UndoCommands {
    private UndoCommands() {}

    /** Needs an administrator. Zero records no further restore points. */
    public static CatalogCommand setRetention(UserIdentity actor, Duration retention) {
        return buildCommand(startCommand(actor).setSetRetentionMicros(TimeUnit.MICROSECONDS.convert(retention)));
    }

    /**
     * Creates {@code outputTable} on the blocks of the restore point that covers {@code asOf}, or of the latest. The result is its
     * {@link RestorePoint#removedMicros}.
     */
    public static CatalogCommand restoreTable(
            UserIdentity actor, String tableName, Optional<Instant> asOf, String outputTable) {
        UndoCommand.RestoreTable.Builder restore =
                UndoCommand.RestoreTable.newBuilder().setTableName(tableName).setOutputTable(outputTable);
        asOf.ifPresent(
                time -> restore.setAsOfMicros(TimeUnit.MICROSECONDS.convert(Duration.between(Instant.EPOCH, time))));
        return buildCommand(startCommand(actor).setRestoreTable(restore));
    }

    /**
     * Throws if the {@code as_of} of a {@link #restoreTable} command is the {@code removed_at} of one point, and would select another. Before cluster
     * version 3, the log must apply that choice as release 0.6.0 does.
     */
    public static void checkSelectedPoint(CatalogState state, CatalogCommand command) {
        UndoCommand.RestoreTable restore = command.getUndo().getRestoreTable();
        if (!state.getClusterVersion().isAtLeast(ClusterVersion.THIRD)
                && state.getUndo()
                        .streamPoints()
                        .anyMatch(point -> point.table().name().equals(restore.getTableName())
                                && point.removedMicros() == restore.getAsOfMicros())
                && UndoExecutor.findPoint(state, command.getUndo())
                        .filter(point -> point.removedMicros() != restore.getAsOfMicros())
                        .isPresent()) {
            throw new ArimadbException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "as_of would select another table that was renamed to \"%s\"; this restore point needs cluster version 3, so call arimadb_raise_cluster_version first"
                            .formatted(restore.getTableName()));
        }
    }

    /** The result is the number of discarded restore points. */
    public static CatalogCommand purgeTable(UserIdentity actor, String tableName) {
        return buildCommand(startCommand(actor).setPurgeTable(tableName));
    }

    public static CatalogCommand discardPoints(Collection<RestorePoint> points) {
        UndoCommand.Discard.Builder discard = UndoCommand.Discard.newBuilder();
        points.forEach(point -> discard.addPointsBuilder()
                .setTableId(point.table().id())
                .setVersion(point.table().version()));
        return buildCommand(UndoCommand.newBuilder().setDiscard(discard));
    }

    private static UndoCommand.Builder startCommand(UserIdentity actor) {
        return UndoCommand.newBuilder().setActor(actor.name()).setActorId(actor.id());
    }

    private static CatalogCommand buildCommand(UndoCommand.Builder command) {
        return CatalogCommand.newBuilder().setUndo(command).build();
    }
}
