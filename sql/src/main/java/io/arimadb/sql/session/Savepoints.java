package io.arimadb.sql.session;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.table.Transaction;
import io.arimadb.expression.SqlLimits;
import io.arimadb.expression.type.TextValues;
import java.util.ArrayList;
import java.util.List;

/** The savepoints of one transaction block, oldest first. Each has the same index here and in the {@link Transaction}. */
final class Savepoints {
    private static final int MAX_SAVEPOINT_COUNT = 10_000;

    /** {@code restoreActions} undo the later changes to the session's own state; {@code releaseAction} follows RELEASE. */
    private record Savepoint(String name, List<Runnable> restoreActions, Runnable releaseAction) {}

    private final Transaction transaction;
    private final List<Savepoint> savepoints = new ArrayList<>();

    Savepoints(Transaction transaction) {
        this.transaction = transaction;
    }

    boolean isEmpty() {
        return savepoints.isEmpty();
    }

    void addSavepoint(String name, List<Runnable> restoreActions, Runnable releaseAction) {
        SqlLimits.checkLimit("the number of savepoints", savepoints.size() + 1L, MAX_SAVEPOINT_COUNT);
        transaction.addSavepoint();
        savepoints.add(new Savepoint(name, restoreActions, releaseAction));
    }

    void releaseSavepoint(String name) {
        int index = getIndex(name);
        savepoints.get(index).releaseAction().run();
        savepoints.subList(index, savepoints.size()).clear();
        transaction.releaseSavepoint(index);
    }

    void rollBackToSavepoint(String name) {
        int index = getIndex(name);
        savepoints.subList(index + 1, savepoints.size()).clear();
        transaction.rollBackToSavepoint(index);
        savepoints.get(index).restoreActions().forEach(Runnable::run);
    }

    /** A savepoint hides earlier ones of the same name. */
    private int getIndex(String name) {
        for (int index = savepoints.size() - 1; index >= 0; index--) {
            if (savepoints.get(index).name().equals(name)) {
                return index;
            }
        }
        throw new ArimadbException(
                ErrorCode.UNDEFINED_SAVEPOINT,
                "savepoint %s does not exist".formatted(TextValues.quoteForMessage(name)));
    }
}
