package io.arimadb.coordinator.catalog;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.StoredCatalog;
import io.arimadb.rpc.proto.StoredWorker;
import io.arimadb.storage.BlockId;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.pcollections.TreePMap;

/** Converts a whole catalog state to and from the content of a snapshot file. */
public final class CatalogCodec {
    private CatalogCodec() {}

    /** Returns the merge of all parts. */
    public static StoredCatalog encodeState(CatalogState state) {
        StoredCatalog.Builder message = StoredCatalog.newBuilder();
        encodeParts(state, message::mergeFrom);
        return message.build();
    }

    /** Passes partial messages to {@code sink}, none of which copies more than a small fraction of the heap. */
    public static void encodeParts(CatalogState state, Consumer<StoredCatalog> sink) {
        encodeParts(state, CatalogMessages.MAX_COPIED_ID_COUNT, sink);
    }

    static void encodeParts(CatalogState state, int maxPartSize, Consumer<StoredCatalog> sink) {
        sink.accept(encodeHeader(state));
        if (splitsStagedCommits(state)) {
            state.getOpenTransactions().forEach(transaction -> encodeFragments(transaction, sink));
        }
        new StoredTables.Encoder(state, maxPartSize, sink).encodeTables();
        for (List<BlockId> blockIds : Iterables.partition(state.getAllReplicas().keySet(), maxPartSize)) {
            sink.accept(StoredCatalog.newBuilder()
                    .addAllBlockLocations(Lists.transform(blockIds, blockId -> encodeLocation(state, blockId)))
                    .build());
        }
        state.getSearches()
                .forEach(search -> sink.accept(StoredCatalog.newBuilder()
                        .addSearches(encodeSearch(search))
                        .build()));
    }

    /** Builds a state from the parts of a snapshot, and keeps none of the large ones. */
    public static final class Decoder {
        private final StateBuilder state = new StateBuilder();
        private final StoredTables.Decoder tables = new StoredTables.Decoder(state);
        private final StoredCatalog.Builder header = StoredCatalog.newBuilder();

        public void decodePart(StoredCatalog part) {
            header.mergeFrom(selectHeader(part));
            tables.decodePart(part);
            part.getBlockLocationsList().forEach(location -> state.blocks = addLocation(state.blocks, location));
            part.getSearchesList().forEach(search -> state.searches = state.searches.addSearch(decodeSearch(search)));
        }

        public CatalogState buildState() {
            decodeHeader(header.build(), state);
            return new CatalogState(state);
        }
    }

    /** Returns {@code part} without its tables, restore points, blocks and searches. */
    public static StoredCatalog selectHeader(StoredCatalog part) {
        StoredCatalog.Builder header = part.toBuilder()
                .clearSeriesSegments()
                .clearTables()
                .clearBlockLocations()
                .clearSearches();
        return (part.hasUndo() ? header.setUndo(part.getUndo().toBuilder().clearPoints()) : header).build();
    }

    /** Release 0.6.0 would take a transaction's last element for all of it. */
    private static boolean splitsStagedCommits(CatalogState state) {
        return state.getClusterVersion().isAtLeast(ClusterVersion.THIRD);
    }

    /** Gives each staged fragment a further element with the id of {@code transaction}, since a parser holds a field twice. */
    private static void encodeFragments(OpenTransaction transaction, Consumer<StoredCatalog> sink) {
        for (ByteBuffer fragment : transaction.stagedRestore().asReadOnlyByteBufferList()) {
            if (fragment.hasRemaining()) {
                sink.accept(StoredCatalog.newBuilder()
                        .addTransactions(StoredCatalog.Transaction.newBuilder()
                                .setId(transaction.id())
                                .setStagedRestore(ByteString.copyFrom(fragment)))
                        .build());
            }
        }
    }

    private static StoredCatalog encodeHeader(CatalogState state) {
        StoredCatalog.Builder message = encodeUsersAndIds(state)
                .setLogIndex(state.logIndex)
                .setLineage(state.lineage.toMessage())
                .setVersions(state.versions.toMessage())
                .setReplicationFactor(state.getReplicationFactor())
                .setChunkRows(state.getChunkRows())
                .setUndo(state.undo.toMessage())
                .setSearchRetentionMicros(state.searchRetentionMicros)
                .setReplicaGroups(state.groups.toMessage())
                .setLastTransactionId(state.transactions.lastId());
        if (state.coordinators.getGeneration() != 0) {
            message.setCoordinators(state.coordinators.toMessage());
        }
        state.sessions.forEach((coordinatorId, session) -> message.putSessions(coordinatorId, encodeSession(session)));
        state.getWorkers().forEach(worker -> message.addWorkers(CatalogMessages.toMessage(worker)));
        for (OpenTransaction transaction : state.getOpenTransactions()) {
            message.addTransactionsBuilder()
                    .setId(transaction.id())
                    .setCoordinatorId(transaction.coordinatorId())
                    .setPinnedSinceId(transaction.pinnedSinceId())
                    .setStagedRestore(splitsStagedCommits(state) ? ByteString.EMPTY : transaction.stagedRestore())
                    .addAllStagedOutcomes(transaction.stagedOutcomes().values())
                    .setIsCompaction(transaction.isCompaction())
                    .addAllPinnedTableIds(transaction.pinnedTableIds());
        }
        return message.build();
    }

    public static CatalogState decodeState(StoredCatalog message) {
        Decoder decoder = new Decoder();
        decoder.decodePart(message);
        return decoder.buildState();
    }

    private static void decodeHeader(StoredCatalog message, StateBuilder state) {
        state.logIndex = message.getLogIndex();
        state.lineage = Lineage.decodeLineage(message.getLineage());
        state.versions = VersionRegistry.fromMessage(message.getVersions());
        state.coordinators = CoordinatorSet.fromMessage(message.getCoordinators());
        state.settings =
                new ClusterSettings(message.getClusterId(), message.getReplicationFactor(), message.getChunkRows());
        state.transactions = new TransactionRegistry(TreePMap.empty(), message.getLastTransactionId());
        state.groups = GroupAssignment.fromMessage(message.getReplicaGroups());
        state.lastTableId = message.getLastTableId();
        state.undo = message.hasUndo() ? state.undo.withFieldsOf(message.getUndo()) : UndoRegistry.EMPTY;
        state.searches = state.searches.skipIds(
                Math.max(0, message.getLastSearchId() - state.searches.lastSearchId()),
                Math.max(0, message.getLastFitId() - state.searches.lastFitId()));
        state.searchRetentionMicros = message.getSearchRetentionMicros();
        state.sessions = TreePMap.from(Maps.transformValues(message.getSessionsMap(), CatalogCodec::decodeSession));
        for (CatalogCommand.ChangeUser user : message.getUsersList()) {
            state.users = state.users.putUser(decodeUser(user));
        }
        for (StoredWorker worker : message.getWorkersList()) {
            state.workers = state.workers.putWorker(CatalogMessages.toWorker(worker));
        }
        for (StoredCatalog.Transaction open : message.getTransactionsList()) {
            if (state.transactions.open().containsKey(open.getId())) {
                state.transactions = state.transactions.stageRestore(CatalogCommand.StageRestore.newBuilder()
                        .setTransactionId(open.getId())
                        .setFragment(open.getStagedRestore())
                        .build());
                continue;
            }
            state.transactions = state.transactions.putTransaction(new OpenTransaction(
                    open.getId(),
                    open.getCoordinatorId(),
                    open.getPinnedTableIdsList(),
                    open.getPinnedSinceId(),
                    open.getStagedRestore(),
                    TreePMap.from(Maps.uniqueIndex(open.getStagedOutcomesList(), FitOutcome::getFitId)),
                    open.getIsCompaction()));
        }

        message.getViewsList().forEach(state::putView);
        state.modelNames = ModelNames.fromMessages(message.getModelNamesList());
    }

    /** Encodes the part of the state that a backup's header has too. */
    static StoredCatalog.Builder encodeUsersAndIds(CatalogState state) {
        StoredCatalog.Builder message = StoredCatalog.newBuilder()
                .setClusterId(state.getClusterId())
                .setLastTableId(state.lastTableId)
                .addAllViews(state.getViews())
                .addAllModelNames(state.modelNames.entriesByName().values())
                .setLastSearchId(state.searches.lastSearchId())
                .setLastFitId(state.searches.lastFitId());
        for (User user : state.getUsers()) {
            message.addUsersBuilder()
                    .setName(user.name())
                    .setId(user.identity().id())
                    .setVerifier(user.verifier())
                    .setAdministrator(user.isAdministrator());
        }
        return message;
    }

    static User decodeUser(CatalogCommand.ChangeUser message) {
        return new User(
                new UserIdentity(message.getName(), message.getId()),
                message.getVerifier(),
                message.getAdministrator());
    }

    private static StoredCatalog.Session encodeSession(Session session) {
        return StoredCatalog.Session.newBuilder()
                .setBootId(session.bootId())
                .setFirstPendingSequence(session.firstPendingSequence())
                .putAllOutcomes(session.outcomes())
                .build();
    }

    private static Session decodeSession(StoredCatalog.Session message) {
        return new Session(
                message.getBootId(), message.getFirstPendingSequence(), TreePMap.from(message.getOutcomesMap()));
    }

    private static StoredCatalog.BlockLocation encodeLocation(CatalogState state, BlockId blockId) {
        StoredCatalog.BlockLocation.Builder message = StoredCatalog.BlockLocation.newBuilder()
                .setId(BlockMessages.toMessage(blockId))
                .addAllWorkerIds(state.getReplicas(blockId));
        BlockRegistry.Sharing sharing = state.blocks.sharingsById().get(blockId);
        if (sharing != null) {
            message.setSharingTableCount(sharing.tableCount()).setHasUnmovedRows(!sharing.mayHaveMovedRows());
            if (sharing.hasKnownMovingTables()) {
                message.addAllMovingTableIds(sharing.movingTableIds());
            }
        }
        RetiredBlock retired = state.blocks.retired().get(blockId);
        if (retired != null) {
            message.setRetiredTableId(retired.tableId())
                    .setLastTransactionId(retired.lastTransactionId())
                    .setIsNeededForRecovery(retired.isNeededForRecovery());
        }
        state.findUncommittedBlock(blockId)
                .ifPresent(block ->
                        message.setUncommittedTableName(block.tableName()).setUncommittedByteCount(block.byteCount()));
        return message.build();
    }

    private static BlockRegistry addLocation(BlockRegistry blocks, StoredCatalog.BlockLocation message) {
        BlockId blockId = BlockMessages.fromMessage(message.getId());
        BlockRegistry extended = blocks.putReplicas(blockId, message.getWorkerIdsList())
                .withSharing(
                        blockId,
                        new BlockRegistry.Sharing(
                                message.getSharingTableCount(),
                                message.getHasUnmovedRows() || message.getMovingTableIdsCount() > 0
                                        ? ImmutableSortedSet.copyOf(message.getMovingTableIdsList())
                                        : BlockRegistry.Sharing.UNKNOWN_TABLE_IDS));
        if (message.hasUncommittedTableName()) {
            return extended.putUncommittedBlock(new UncommittedBlock(
                    blockId, message.getUncommittedTableName(), message.getUncommittedByteCount()));
        }
        return message.hasRetiredTableId()
                ? extended.retireBlock(new RetiredBlock(
                        blockId,
                        message.getRetiredTableId(),
                        message.getLastTransactionId(),
                        message.getIsNeededForRecovery()))
                : extended;
    }

    static StoredCatalog.Search encodeSearch(Search search) {
        StoredCatalog.Search.Builder message = StoredCatalog.Search.newBuilder()
                .setId(search.id())
                .setFirstFitId(search.firstFitId())
                .setDefinition(search.definition())
                .setSnapshotVersion(search.snapshotVersion())
                .setSubmittedMicros(search.submittedMicros())
                .addAllOutcomes(search.outcomesByFitId().values());
        Optional.ofNullable(search.regressorTable())
                .ifPresent(table -> message.setRegressorTable(new TableCodec().encodeTable(table)));
        return message.build();
    }

    static Search decodeSearch(StoredCatalog.Search message) {
        return new Search(
                message.getId(),
                message.getFirstFitId(),
                message.getDefinition(),
                message.getSnapshotVersion(),
                message.getSubmittedMicros(),
                TreePMap.from(Maps.uniqueIndex(message.getOutcomesList(), FitOutcome::getFitId)),
                message.hasRegressorTable() ? new TableCodec().decodeTable(message.getRegressorTable()) : null);
    }
}
