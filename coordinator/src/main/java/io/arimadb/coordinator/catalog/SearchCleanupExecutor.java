package io.arimadb.coordinator.catalog;

import io.arimadb.rpc.proto.SearchCleanupCommand;
import io.arimadb.rpc.proto.SearchDefinition;
import java.util.List;
import java.util.stream.Stream;

/** Applies one {@link SearchCleanupCommand}. */
record SearchCleanupExecutor(CatalogState previous, StateBuilder next, SearchCleanupCommand command) {
    /** Returns the result that {@link SearchCleanupCommands} describes. */
    long executeCommand() {
        return switch (command.getKindCase()) {
            case DELETE_SEARCHES -> deleteSearches(selectSearches(command.getDeleteSearches()));
            case SET_RETENTION_MICROS -> setRetention(command.getSetRetentionMicros());
            case EXPIRE_AT_MICROS ->
                deleteSearches(new DeletableSearches(previous).streamExpired(command.getExpireAtMicros()));
            case KIND_NOT_SET -> throw new IllegalArgumentException("search cleanup command has no kind");
        };
    }

    private Stream<Search> selectSearches(SearchCleanupCommand.DeleteSearches deletion) {
        UserIdentity actor = previous.users.getUser(getActor()).identity();
        if (!deletion.getOwner().equals(actor.name())) {
            previous.users.checkAdministrator(actor, "delete the searches of another owner");
        }
        return new DeletableSearches(previous)
                .streamFinishedBefore(deletion.getFinishedBeforeMicros())
                .filter(search -> hasOwner(search.definition(), deletion.getOwner()))
                .filter(search -> !deletion.hasSourceTable()
                        || search.definition().getTableName().equals(deletion.getSourceTable()));
    }

    /** A name denotes its current user, or else all dropped users who had it. */
    private boolean hasOwner(SearchDefinition definition, String ownerName) {
        return previous.findUser(ownerName)
                .map(user -> user.identity().equals(UserIdentity.ofOwner(definition)))
                .orElse(definition.getOwner().equals(ownerName));
    }

    private long deleteSearches(Stream<Search> selection) {
        List<Search> searches = selection.toList();
        searches.forEach(search -> next.searches = next.searches.deleteSearch(search));
        return searches.size();
    }

    private long setRetention(long retentionMicros) {
        previous.users.checkAdministrator(getActor(), "set the retention of searches");
        next.searchRetentionMicros = retentionMicros;
        return 0;
    }

    private UserIdentity getActor() {
        return new UserIdentity(command.getActor(), command.getActorId());
    }
}
