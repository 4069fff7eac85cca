package io.arimadb.sql.command;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Lists;
import io.arimadb.coordinator.table.ConflictAction;
import io.arimadb.expression.token.Token;
import io.arimadb.expression.token.Tokenizer;
import io.arimadb.sql.statement.Statement;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * A DO UPDATE without a condition whose assignments all have the form {@code name = excluded.name}. It needs no query, and
 * reads the existing rows only for the columns that it keeps.
 */
record ColumnCopy(List<Integer> keptColumnIndexes) implements ConflictAction {
    static Optional<ConflictAction> findCopy(Statement.Update update, TableSchema schema) {
        List<Integer> keptIndexes = new ArrayList<>(schema.listColumnIndexes());
        keptIndexes.removeAll(schema.getKeyColumnIndexes());
        keptIndexes.removeAll(
                Lists.transform(update.assignments(), assignment -> schema.getColumnIndex(assignment.columnName())));
        return update.condition().equals("true")
                        && update.assignments().stream().allMatch(ColumnCopy::isCopy)
                ? Optional.of(new ColumnCopy(keptIndexes))
                : Optional.empty();
    }

    @Override
    public List<Integer> getExistingColumnIndexes() {
        return keptColumnIndexes;
    }

    @Override
    public boolean replacesWholeRows() {
        return keptColumnIndexes.isEmpty();
    }

    @Override
    public void updateRows(RowBatch existing, RowBatch proposed, Consumer<Updates> consumer) {
        RowBatch rows = proposed;
        for (int index = 0; index < keptColumnIndexes.size(); index++) {
            rows = rows.replaceColumn(keptColumnIndexes.get(index), existing.getColumn(index));
        }
        consumer.accept(
                new Updates(ContiguousSet.closedOpen(0, rows.getRowCount()).asList(), rows));
    }

    private static boolean isCopy(Statement.Assignment assignment) {
        List<Token> tokens = Tokenizer.tokenize(assignment.sql());
        return Lists.transform(tokens, Token::value).equals(List.of("excluded", ".", assignment.columnName()))
                && tokens.get(0).isIdentifier()
                && tokens.get(1).isSymbol(".")
                && tokens.get(2).isIdentifier();
    }
}
