package io.arimadb.cli.load;

import io.arimadb.cli.load.file.Row;
import java.util.ArrayList;
import java.util.List;

/** The encoded rows of a part of a file, and what only the whole file can decide. {@link FileAssembler} merges them. */
final class EncodedPart {
    final CopyBuffer rows = new CopyBuffer();
    final KeySample keySample = new KeySample();
    final List<DeferredRow> deferredRows = new ArrayList<>();
    final Footer footer = new Footer();
    long increasingStepCount;
    long decreasingStepCount;
    private long previousKey;

    /** Starts a row in {@link #rows}, and records its key. */
    void startRow(Row row, int fieldCount, long key) {
        if (rows.getKeys().getCount() > 0) {
            increasingStepCount += key > previousKey ? 1 : 0;
            decreasingStepCount += key < previousKey ? 1 : 0;
        }
        previousKey = key;
        keySample.addRow(key, row);
        rows.startRow(fieldCount, key);
    }
}
