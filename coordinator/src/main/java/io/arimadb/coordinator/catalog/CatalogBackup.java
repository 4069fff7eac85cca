package io.arimadb.coordinator.catalog;

import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.StoredCatalog;
import io.arimadb.rpc.proto.StoredTable;
import java.util.stream.Stream;

/** The catalog's part of a backup. It names no block, worker or transaction, so it fits a cluster of any size. */
public record CatalogBackup(CatalogState state) {
    public void checkAdministrator(UserIdentity actor) {
        state.users.checkAdministrator(actor, "back up or restore");
    }

    public StoredCatalog exportUsersAndIds() {
        return CatalogCodec.encodeUsersAndIds(state).build();
    }

    public static StoredTable exportTable(TableSnapshot table) {
        return TableCodec.encodeDefinition(table);
    }

    /** A running fit is exported as failed at {@code timeMicros}: it needs an older snapshot than the backup holds. */
    public Stream<StoredCatalog.Search> exportSearches(long timeMicros) {
        FitOutcome.Builder failure = FitOutcome.newBuilder()
                .setFinishedMicros(timeMicros)
                .setErrorCode(ErrorCode.QUERY_CANCELED.name())
                .setErrorMessage("the fit was running when the restored backup was taken; submit it again");
        return state.getSearches().stream().map(search -> {
            StoredCatalog.Search.Builder message =
                    CatalogCodec.encodeSearch(search).toBuilder().clearRegressorTable();
            search.getRunningFitIds()
                    .forEach(
                            fitId -> message.addOutcomes(failure.setFitId(fitId).build()));
            return message.build();
        });
    }
}
