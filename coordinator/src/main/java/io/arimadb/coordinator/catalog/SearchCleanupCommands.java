package io.arimadb.coordinator.catalog;

import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.rpc.proto.SearchCleanupCommand;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Creates the catalog's commands that delete the searches that {@link DeletableSearches} selects. */
public final class SearchCleanupCommands {
    private SearchCleanupCommands() {}

    /**
     * The result is the number of deleted searches. An {@code ownerName} other than the actor's needs an administrator. If no
     * user has that name, it selects the searches of the dropped users who had it.
     */
    public static CatalogCommand deleteSearches(
            UserIdentity actor, Instant finishedBefore, Optional<String> sourceTable, String ownerName) {
        SearchCleanupCommand.DeleteSearches.Builder deletion = SearchCleanupCommand.DeleteSearches.newBuilder()
                .setFinishedBeforeMicros(convertToMicros(finishedBefore))
                .setOwner(ownerName);
        sourceTable.ifPresent(deletion::setSourceTable);
        return buildCommand(startCommand(actor).setDeleteSearches(deletion));
    }

    /** Needs an administrator. Zero turns the retention off, so that no search expires. */
    public static CatalogCommand setRetention(UserIdentity actor, Duration retention) {
        return buildCommand(startCommand(actor).setSetRetentionMicros(TimeUnit.MICROSECONDS.convert(retention)));
    }

    /**
     * Returns the command that deletes the searches that have expired at {@code now}, if {@code state} has any. It selects them
     * again when it is applied, so it follows a concurrent change of the retention. Its result is their number.
     */
    public static Optional<CatalogCommand> planExpiry(CatalogState state, Instant now) {
        long nowMicros = convertToMicros(now);
        return new DeletableSearches(state)
                .streamExpired(nowMicros)
                .findAny()
                .map(_ -> buildCommand(SearchCleanupCommand.newBuilder().setExpireAtMicros(nowMicros)));
    }

    private static long convertToMicros(Instant time) {
        return TimeUnit.MICROSECONDS.convert(Duration.between(Instant.EPOCH, time));
    }

    private static SearchCleanupCommand.Builder startCommand(UserIdentity actor) {
        return SearchCleanupCommand.newBuilder().setActor(actor.name()).setActorId(actor.id());
    }

    private static CatalogCommand buildCommand(SearchCleanupCommand.Builder command) {
        return CatalogCommand.newBuilder().setSearchCleanup(command).build();
    }
}
