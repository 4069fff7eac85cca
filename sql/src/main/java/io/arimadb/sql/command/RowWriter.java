package io.arimadb.sql.command;

import com.google.common.collect.Streams;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.arimadb.common.Blocking;
import io.arimadb.expression.copy.ColumnSelection;
import io.arimadb.expression.copy.RowAssembler;
import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.expression.type.PgType;
import io.arimadb.sql.query.ResultColumn;
import io.arimadb.sql.query.RowCursor;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TableSchema;
import java.time.ZoneId;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Converts rows of values to the types of a table's columns, and passes them on in batches. */
final class RowWriter {
    /** A batch is outside the memory budget until it is appended, so its size must not depend on the width of a row. */
    private static final int BATCH_BYTES = 64 << 10;

    private final ColumnSelection selection;
    private final RowAssembler assembler;
    private final Consumer<RowBatch> consumer;

    RowWriter(ColumnSelection selection, ZoneId timeZone, Consumer<RowBatch> consumer) {
        assembler = new RowAssembler(selection, timeZone);
        this.selection = selection;
        this.consumer = consumer;
    }

    void appendValue(int fieldIndex, @Nullable Object value, PgType type) {
        assembler.appendValue(fieldIndex, value, type);
    }

    void endRow() {
        assembler.endRow();
        if (assembler.getByteSize() >= BATCH_BYTES) {
            flushRows();
        }
    }

    /** Passes the remaining rows on, even if there are none. */
    void flushRows() {
        consumer.accept(assembler.buildBatch());
    }

    /** Writes all rows of {@code cursor}, which have {@code columns}, and returns their count. */
    @CanIgnoreReturnValue
    long writeRows(List<ResultColumn> columns, RowCursor cursor) {
        Optional<Iterator<RowBatch>> batches = needsNoConversion(columns) ? cursor.findBatches() : Optional.empty();
        if (batches.isPresent()) {
            return Streams.stream(batches.get()).mapToLong(this::writeBatch).sum();
        }
        long rowCount = 0;
        for (; cursor.next(); rowCount++) {
            for (int index = 0; index < columns.size(); index++) {
                appendValue(index, cursor.getValue(index), columns.get(index).getValueType());
            }
            endRow();
        }
        flushRows();
        return rowCount;
    }

    /** A cast to numeric can round a double. */
    private boolean needsNoConversion(List<ResultColumn> columns) {
        return columns.size() == selection.schema().columns().size()
                && Streams.zip(
                                columns.stream(),
                                selection.getColumns().stream(),
                                (source, target) -> source.kind() == ResultColumn.Kind.PLAIN
                                        && !target.declaredNumeric()
                                        && source.type() == ColumnTypes.toPgType(target.type()))
                        .allMatch(Boolean::booleanValue);
    }

    private int writeBatch(RowBatch fields) {
        Blocking.checkInterrupted();
        TableSchema schema = selection.schema();
        RowBatch rows = fields.selectColumns(schema.listColumnIndexes().stream()
                .map(selection.columnIndexes()::indexOf)
                .toList());
        assembler.checkNullable(rows);
        consumer.accept(rows);
        return rows.getRowCount();
    }
}
