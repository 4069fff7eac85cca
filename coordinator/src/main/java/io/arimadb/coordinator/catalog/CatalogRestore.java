package io.arimadb.coordinator.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.rpc.proto.CatalogRecord;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.StagedRestore;
import io.arimadb.rpc.proto.StoredCatalog;
import io.arimadb.rpc.proto.StoredTable;
import io.arimadb.storage.Tombstones;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.pcollections.TreePVector;

/**
 * Publishes a backup's tables, users and searches in one state transition. Until then they belong to an open
 * transaction, so an interrupted restore leaves nothing.
 */
public final class CatalogRestore {
    /** A quarter of the limit of a log record. */
    public static final int FRAGMENT_BYTES = 1_000_000;

    private CatalogRestore() {}

    /** Throws unless {@code actor} may restore into {@code state}. The commit checks again. */
    public static void checkRestorable(CatalogState state, UserIdentity actor) {
        state.users.checkAdministrator(actor, "restore a backup");
        // Searches keep their ids, and a cluster never gives one id to two searches.
        if (!state.tables.isEmpty() || !state.views.isEmpty() || state.searches.lastSearchId() > 0) {
            throw new ArimadbException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "a restore needs a cluster that has no table or view and has never run a search; this one has table count %d and last search_id %d (recover advances it, because the lost commits may have had searches); restore into a new cluster"
                            .formatted(state.tables.size() + state.views.size(), state.searches.lastSearchId()));
        }
    }

    /** Throws if a user of {@code state} would get rights from another user of that name in {@code backup}. */
    public static void checkUserNames(CatalogState state, StoredCatalog backup) {
        for (var message : backup.getUsersList()) {
            User backupUser = CatalogCodec.decodeUser(message);
            if (state.findUser(backupUser.name())
                    .filter(user -> !user.isAdministrator() && !isSameUser(user, backupUser))
                    .isPresent()) {
                throw new ArimadbException(
                        ErrorCode.DUPLICATE_OBJECT,
                        "user \"%s\" already exists, and would get the tables, privileges and searches of the backup's user of that name; drop the user, and restore again"
                                .formatted(backupUser.name()));
            }
        }
    }

    /** All users of releases before 0.3.0 have the id 0, but each verifier has a random salt. */
    private static boolean isSameUser(User first, User second) {
        return first.identity().equals(second.identity())
                && (first.identity().id() != 0 || first.verifier().equals(second.verifier()));
    }

    /** Logs outcomes of at most {@link #FRAGMENT_BYTES} in all, which the searches of {@link #publishBackup} then omit. */
    public static void stageOutcomes(Catalog catalog, long transactionId, List<FitOutcome> outcomes) {
        catalog.execute(CatalogCommand.newBuilder()
                .setStageRestore(CatalogCommand.StageRestore.newBuilder()
                        .setTransactionId(transactionId)
                        .addAllOutcomes(outcomes))
                .build());
    }

    /** Returns {@code definition} as the restoring transaction sees the table after creating it. */
    public static TableSnapshot createEmptyTable(StoredTable definition) {
        return TableSnapshot.createEmpty(
                        TableSnapshot.UNCOMMITTED_ID,
                        definition.getName(),
                        definition.getOwner(),
                        CatalogMessages.toSchema(definition.getSchema()))
                .withIdentity(TableIdentity.NONE.withSearchIdentity(
                        definition.getIdentity().getSearchIdentity()));
    }

    /**
     * Executes {@code commit}, which creates and fills the tables of {@code backup}, together with the rest of {@code
     * backup}. An administrator who already exists stays as it is, and gets what the backup's user of that name owned.
     */
    public static void publishBackup(Catalog catalog, CatalogCommand.CommitTransaction commit, StoredCatalog backup) {
        StagedCommits.stageCommit(
                catalog,
                StagedRestore.newBuilder().setCommit(commit).setCatalog(backup).build());
        catalog.execute(CatalogCommand.newBuilder()
                .setCommitRestore(commit.getTransactionId())
                .build());
    }

    static void commitRestore(CatalogState previous, StateBuilder next, long transactionId, CatalogRecord record) {
        OpenTransaction transaction = previous.transactions.getOpenTransaction(transactionId);
        StagedRestore restore = StagedCommits.parseCommit(transaction);
        checkRestorable(
                previous,
                new UserIdentity(
                        restore.getCommit().getActor(), restore.getCommit().getActorId()));
        IdentityAssigner identities = new IdentityAssigner(next, record);
        new TableEditor(previous, next).commitTransaction(restore.getCommit(), identities);

        StoredCatalog backup = restore.getCatalog();
        if (record.getFormatVersion() > 5) {
            checkUserNames(previous, backup);
        }
        backup.getUsersList().stream()
                .filter(user -> previous.findUser(user.getName()).isEmpty())
                .forEach(user -> next.users = next.users.putUser(CatalogCodec.decodeUser(user)));

        Set<UserIdentity> backupUsers = backup.getUsersList().stream()
                .map(user -> CatalogCodec.decodeUser(user).identity())
                .collect(Collectors.toSet());

        // The cluster may have had tables, whose ids still name cached chunks.
        long tableIdOffset = previous.lastTableId;
        next.lastTableId = tableIdOffset + backup.getLastTableId();
        for (StoredTable definition : backup.getTablesList()) {
            TableSnapshot table =
                    restoreDefinition(requireNonNull(next.tables.get(definition.getName())), definition, tableIdOffset);
            next.putTable(identities.identifyTable(table, definition.getId()));
            if (previous.getClusterVersion().isAtLeast(ClusterVersion.THIRD)) {
                next.undo = next.undo.withSince(table.id(), record.getTimeMicros());
            }
        }

        backup.getViewsList().forEach(next::putView);
        ToLongFunction<UserIdentity> ownerIdMapper = owner -> backupUsers.contains(owner)
                ? next.users.getUser(owner.name()).identity().id()
                : owner.id();
        next.modelNames = ModelNames.fromMessages(Lists.transform(
                backup.getModelNamesList(),
                entry -> entry.toBuilder()
                        .setOwnerId(ownerIdMapper.applyAsLong(ModelNames.getOwner(entry)))
                        .build()));
        next.searches = SearchRegistry.createEmpty(backup.getLastSearchId(), backup.getLastFitId());
        for (StoredCatalog.Search message : backup.getSearchesList()) {
            long endFitId = message.getFirstFitId() + message.getDefinition().getOrdersCount();
            StoredCatalog.Search.Builder search = message.toBuilder()
                    .addAllOutcomes(transaction
                            .stagedOutcomes()
                            .subMap(message.getFirstFitId(), endFitId)
                            .values());
            search.getDefinitionBuilder()
                    .setTableId(tableIdOffset + message.getDefinition().getTableId());
            search.getDefinitionBuilder()
                    .setOwnerId(ownerIdMapper.applyAsLong(UserIdentity.ofOwner(message.getDefinition())));
            next.searches = next.searches.addSearch(CatalogCodec.decodeSearch(search.build()));
        }
        identities.identifyStoredSearches();
    }

    /** A table keeps its version and its change log, so that the snapshot_version of its fits stays comparable with it. */
    private static TableSnapshot restoreDefinition(TableSnapshot filled, StoredTable definition, long tableIdOffset) {
        // Backups up to version 4 have no change log.
        long baseVersion =
                definition.getAddedChangesCount() == 0 ? definition.getVersion() : definition.getChangeLogBaseVersion();
        return new TableSnapshot(
                tableIdOffset + definition.getId(),
                filled.name(),
                definition.getOwner(),
                filled.schema(),
                definition.getVersion(),
                filled.blocksById(),
                Tombstones.EMPTY,
                new ChangeLog(baseVersion, TreePVector.from(TableCodec.decodeChanges(definition))),
                CatalogMessages.toGrants(definition.getGrantsList()),
                filled.series(),
                TableIdentity.fromMessage(definition.getIdentity()));
    }
}
