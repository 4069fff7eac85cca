package io.arimadb.coordinator.catalog;

import com.google.common.collect.Maps;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.rpc.proto.FitOutcome;
import java.util.List;
import java.util.Optional;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/** The open transactions. Ids increase, so an id up to {@code lastId} that is not open is closed for good. */
record TransactionRegistry(PSortedMap<Long, OpenTransaction> open, long lastId) {
    static final TransactionRegistry EMPTY = new TransactionRegistry(TreePMap.empty(), 0);

    TransactionRegistry putTransaction(OpenTransaction transaction) {
        return new TransactionRegistry(open.plus(transaction.id(), transaction), Math.max(lastId, transaction.id()));
    }

    TransactionRegistry stageRestore(CatalogCommand.StageRestore command) {
        OpenTransaction transaction = getOpenTransaction(command.getTransactionId());
        return putTransaction(new OpenTransaction(
                transaction.id(),
                transaction.coordinatorId(),
                transaction.pinnedTableIds(),
                transaction.pinnedSinceId(),
                transaction.stagedRestore().concat(command.getFragment()),
                transaction.stagedOutcomes().plusAll(Maps.uniqueIndex(command.getOutcomesList(), FitOutcome::getFitId)),
                transaction.isCompaction()));
    }

    TransactionRegistry commitTransaction(long id) {
        return closeTransaction(getOpenTransaction(id).id());
    }

    OpenTransaction getOpenTransaction(long id) {
        OpenTransaction transaction = open.get(id);
        if (transaction == null) {
            throw new ArimadbException(
                    ErrorCode.SERIALIZATION_FAILURE,
                    "cannot commit transaction %d, which is no longer open".formatted(id));
        }
        return transaction;
    }

    TransactionRegistry closeTransaction(long id) {
        return new TransactionRegistry(open.minus(id), lastId);
    }

    TransactionRegistry closeTransactionsOf(int coordinatorId) {
        List<Long> ids = open.values().stream()
                .filter(transaction -> transaction.coordinatorId() == coordinatorId)
                .map(OpenTransaction::id)
                .toList();
        return new TransactionRegistry(open.minusAll(ids), lastId);
    }

    Optional<OpenTransaction> findCompaction(long tableId) {
        return open.values().stream()
                .filter(transaction -> transaction.compactsTable(tableId))
                .findFirst();
    }

    TransactionRegistry closeCompaction(long tableId) {
        return findCompaction(tableId)
                .map(compaction -> closeTransaction(compaction.id()))
                .orElse(this);
    }

    TransactionRegistry skipIds(long count) {
        return new TransactionRegistry(open, lastId + count);
    }

    boolean isClosed(long id) {
        return id <= lastId && !open.containsKey(id);
    }

    boolean isPinned(RetiredBlock block) {
        return open.values().stream()
                .anyMatch(transaction -> transaction.pinnedSinceId() <= block.lastTransactionId()
                        && transaction.canReadBlock(block.id())
                        && transaction.pinnedTableIds().stream().anyMatch(block::canBelongTo));
    }
}
