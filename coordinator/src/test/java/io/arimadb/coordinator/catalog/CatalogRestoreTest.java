package io.arimadb.coordinator.catalog;

import static io.arimadb.coordinator.catalog.CatalogFixture.ADMINISTRATOR;
import static io.arimadb.coordinator.catalog.CatalogFixture.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.rpc.proto.CatalogRecord;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.StagedRestore;
import io.arimadb.rpc.proto.StoredCatalog;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import java.lang.reflect.InvocationTargetException;
import java.util.List;
import org.junit.jupiter.api.Test;

class CatalogRestoreTest {
    private static final Grant GRANT = new Grant("loader", Privilege.INSERT);

    /** Exceeds the size of a log record. */
    private static final ByteString MODEL = ByteString.copyFrom(new byte[5_000_000]);

    private final InMemoryCatalog target = new InMemoryCatalog(1);
    private final CatalogFixture fixture = new CatalogFixture(target);
    private final StoredCatalog backup = exportCatalog();

    @Test
    void restoreKeepsSearchIdsAndReusesNoTableId() {
        fixture.createTable(ADMINISTRATOR, "dropped");
        long droppedId = target.read().getTable("dropped").id();
        fixture.dropTable("dropped");
        User loader = User.create("loader", "target verifier", true);
        target.execute(CatalogCommands.createUser(ADMINISTRATOR, loader));
        CatalogRestore.publishBackup(target, createCommit(ADMINISTRATOR), backup);

        CatalogState state = CatalogCodec.decodeState(CatalogCodec.encodeState(target.read()));
        TableSnapshot table = state.getTable("load");
        assertThat(table.id()).isGreaterThan(droppedId);
        assertThat(table.owner()).isEqualTo("alice");
        assertThat(table.version()).isEqualTo(2);
        assertThat(table.getRangesChangedSince(1)).isEqualTo(KeyRangeSet.of(new KeyRange(0, 9)));
        assertThat(table.grants()).containsExactly(GRANT);
        UserIdentity alice = UserIdentity.ofOwner(backup.getSearches(0).getDefinition());
        assertThat(state.getUsers()).contains(new User(alice, "verifier", false), loader);
        Search search = state.getSearch(1);
        assertThat(search.definition().getTableId()).isEqualTo(table.id());
        assertThat(search.outcomesByFitId().values())
                .extracting(FitOutcome::getErrorCode)
                .containsExactly("", "QUERY_CANCELED");
        assertThat(search.outcomesByFitId().values())
                .extracting(FitOutcome::getResult)
                .contains(MODEL);
        assertThat(state.getOpenTransactions()).isEmpty();
        assertThat(fixture.submitSearch(alice, "load")).isEqualTo(2);
    }

    @Test
    void backupWithoutAChangeLogMayHaveChangedAnyKey() {
        StoredCatalog.Builder earlierFormat = backup.toBuilder();
        earlierFormat.getTablesBuilder(0).clearAddedChanges().clearChangeLogBaseVersion();

        CatalogRestore.publishBackup(target, createCommit(ADMINISTRATOR), earlierFormat.build());

        TableSnapshot table = target.read().getTable("load");
        assertThat(table.getRangesChangedSince(1)).isEqualTo(KeyRangeSet.ALL);
        assertThat(table.getRangesChangedSince(2)).isEqualTo(KeyRangeSet.EMPTY);
    }

    @Test
    void stagedRestoreIsInvisibleAndSurvivesASnapshotButNotAnAbort() {
        CatalogCommand.CommitTransaction commit = createCommit(ADMINISTRATOR);
        long transactionId = commit.getTransactionId();
        ByteString content = StagedRestore.newBuilder()
                .setCommit(commit)
                .setCatalog(backup)
                .build()
                .toByteString();
        target.execute(CatalogCommand.newBuilder()
                .setStageRestore(CatalogCommand.StageRestore.newBuilder()
                        .setTransactionId(transactionId)
                        .setFragment(content))
                .build());
        CatalogState state = CatalogCodec.decodeState(CatalogCodec.encodeState(target.read()));
        assertThat(state.getOpenTransactions())
                .extracting(OpenTransaction::stagedRestore)
                .containsExactly(content);
        assertNothingRestored();

        target.execute(CatalogCommands.abortTransaction(transactionId));
        assertRefused(
                ErrorCode.SERIALIZATION_FAILURE,
                "no longer open",
                () -> target.execute(CatalogCommand.newBuilder()
                        .setCommitRestore(transactionId)
                        .build()));
        assertNothingRestored();
    }

    @Test
    void commitChecksTheActorAndThatTheClusterIsStillUnused() {
        UserIdentity bob = fixture.createUser("bob");
        assertRefused(
                ErrorCode.INSUFFICIENT_PRIVILEGE,
                "administrator",
                () -> CatalogRestore.publishBackup(target, createCommit(bob), backup));

        CatalogCommand.CommitTransaction commit = createCommit(ADMINISTRATOR);
        Runnable restore = () -> CatalogRestore.publishBackup(target, commit, backup);
        fixture.createTable(bob, "other");
        assertRefused(ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE, "table count 1", restore);
        assertNothingRestored();

        fixture.submitSearch(bob, "other");
        fixture.dropTable("other");
        assertRefused(
                ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "last search_id 1",
                () -> CatalogRestore.publishBackup(target, createCommit(ADMINISTRATOR), backup));
    }

    private void assertNothingRestored() {
        assertThat(target.read().findTable("load")).isEmpty();
        assertThat(target.read().findUser("alice")).isEmpty();
        assertThat(target.read().getSearches()).isEmpty();
    }

    @Test
    void refusesToGiveAnExistingUserTheRightsOfABackedUpOne() {
        fixture.createUser("alice");

        assertRefused(
                ErrorCode.DUPLICATE_OBJECT,
                "alice",
                () -> CatalogRestore.publishBackup(target, createCommit(ADMINISTRATOR), backup));
        assertThat(target.read().getTables()).isEmpty();
    }

    @Test
    void refusesAUserWhoIsCreatedJustBeforeTheCommit() {
        Catalog racingCatalog = Reflection.newProxy(Catalog.class, (_, method, arguments) -> {
            if (arguments.length == 1 && arguments[0] instanceof CatalogCommand command && command.hasCommitRestore()) {
                fixture.createUser("alice");
            }
            try {
                return method.invoke(target, arguments);
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        });

        assertRefused(
                ErrorCode.DUPLICATE_OBJECT,
                "alice",
                () -> CatalogRestore.publishBackup(racingCatalog, createCommit(ADMINISTRATOR), backup));
        assertThat(target.read().getTables()).isEmpty();

        // Format version 5 committed such a restore, so its replay must too.
        CatalogState replayed = CatalogState.EMPTY;
        for (CatalogRecord record : target.getRecords()) {
            replayed = CatalogStateMachine.applyRecord(
                    replayed, record.toBuilder().setFormatVersion(5).build(), 1, replayed.getLogIndex() + 1);
        }
        assertThat(replayed.findTable("load")).isPresent();
    }

    @Test
    void usersWithoutAnIdAreDistinguishedByTheirVerifiers() {
        target.execute(
                CatalogCommands.createUser(ADMINISTRATOR, new User(new UserIdentity("legacy", 0), "verifier", false)));
        StoredCatalog.Builder legacyBackup = backup.toBuilder();
        CatalogCommand.ChangeUser.Builder user =
                legacyBackup.addUsersBuilder().setName("legacy").setVerifier("other verifier");
        Runnable restore =
                () -> CatalogRestore.publishBackup(target, createCommit(ADMINISTRATOR), legacyBackup.build());

        assertRefused(ErrorCode.DUPLICATE_OBJECT, "legacy", restore);

        user.setVerifier("verifier");
        restore.run();
        assertThat(target.read().findTable("load")).isPresent();
    }

    @Test
    void existingAdministratorGetsTheSearchesOfTheBackedUpUserButNotOfADroppedOne() {
        UserIdentity alice = fixture.createUser("alice");
        target.execute(CatalogCommands.alterUser(ADMINISTRATOR, "alice", null, true));
        StoredCatalog.Search.Builder orphan =
                backup.getSearches(0).toBuilder().setId(2).setFirstFitId(3);
        orphan.getDefinitionBuilder().setOwnerId(2);
        CatalogRestore.publishBackup(
                target,
                createCommit(ADMINISTRATOR),
                backup.toBuilder().addSearches(orphan).build());

        assertThat(target.read().getSearches())
                .map(search -> UserIdentity.ofOwner(search.definition()).equals(alice))
                .containsExactly(true, false);
    }

    private CatalogCommand.CommitTransaction createCommit(UserIdentity actor) {
        return CatalogCommands.commitTransaction(
                        fixture.beginTransaction(),
                        actor,
                        List.of(TableStatements.createTable("load", CatalogFixture.SCHEMA)))
                .getCommitTransaction();
    }

    /** Exports a table with a grant, and a search with one complete and one running fit. */
    private static StoredCatalog exportCatalog() {
        InMemoryCatalog source = new InMemoryCatalog(1);
        CatalogFixture commands = new CatalogFixture(source);
        UserIdentity alice = commands.createUser("alice");
        commands.createUser("loader");
        commands.createTable(alice, "load");
        commands.appendRows("load", 0, 9);
        commands.commitStatements(alice, TableStatements.changeGrants(source.read(), "load", List.of(GRANT), true));
        commands.submitSearch(alice, "load");
        source.execute(CatalogCommands.finishFits(
                List.of(FitOutcome.newBuilder().setFitId(1).setResult(MODEL).build())));
        CatalogBackup export = new CatalogBackup(source.read());
        return export.exportUsersAndIds().toBuilder()
                .addAllTables(export.state().getTables().stream()
                        .map(CatalogBackup::exportTable)
                        .toList())
                .addAllSearches(export.exportSearches(0).toList())
                .build();
    }
}
