package io.arimadb.cli.load;

import io.arimadb.cli.load.file.Row;
import java.time.LocalDateTime;
import java.util.function.Supplier;

/**
 * A row at a clock change, whose instant depends on the other rows of its file.
 *
 * @param localTime the row's time; for a period, its start if periods are numbered by the clock
 * @param isRepeat whether a suffix marks the second occurrence of that time
 * @param hasReading false for a placeholder, whose readings are all missing
 */
record DeferredRow(Supplier<Row> rowReader, LocalDateTime localTime, boolean isRepeat, boolean hasReading) {
    /** Decodes the cells on each call, since one series can have millions of deferred rows. */
    Row row() {
        return rowReader.get();
    }
}
