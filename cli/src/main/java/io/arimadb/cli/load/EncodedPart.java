package io.arimadb.cli.load;

import io.arimadb.cli.load.file.Row;
import io.arimadb.storage.TableSchema;

/** The encoded rows of a part of a file, and what only the whole file can decide. {@link FileAssembler} merges them. */
final class EncodedPart {
    final RowBuffer rows;
    final KeySample keySample = new KeySample();
    final DeferredRows.Log deferredRows = new DeferredRows.Log();
    final Footer footer = new Footer();
    final KeyOrder keyOrder = new KeyOrder();
    final ColumnTotals totals;

    /** Of {@link #rows}, once they are complete. */
    long checksum;

    EncodedPart(TableSchema schema) {
        rows = new RowBuffer(schema);
        totals = new ColumnTotals(schema.columns().size());
    }

    /** Starts a row in {@link #rows}, and records its key. */
    void startRow(Row row, long key) {
        keyOrder.addRow(row, key);
        totals.startRow(row, key);
        keySample.addRow(key, row);
        rows.startRow(key);
    }
}
