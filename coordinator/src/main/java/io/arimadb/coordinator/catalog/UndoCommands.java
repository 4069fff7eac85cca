package io.arimadb.coordinator.catalog;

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
