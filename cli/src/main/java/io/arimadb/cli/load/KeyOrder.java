package io.arimadb.cli.load;

import static io.arimadb.expression.type.DateTimes.MICROS_PER_DAY;

import io.arimadb.cli.load.file.Row;
import io.arimadb.storage.ColumnType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The steps between the keys of consecutive rows, in a part of a file or in the concatenation of its parts. */
final class KeyOrder {
    private static final long MICROS_PER_HOUR = MICROS_PER_DAY / 24;
    private static final int WINDOW_SIZE = 4;
    private static final int MAX_EARLY_ROW_COUNT = 16;

    /** The latest keys, without immediate repeats, and their rows. The newest is last. */
    private final long[] keys = new long[WINDOW_SIZE];

    private final Row[] rows = new Row[WINDOW_SIZE];
    /** Rows whose keys would continue their neighbors' steps if they were one day later. */
    private final List<Row> earlyRows = new ArrayList<>();

    private long earlyRowCount;
    private long windowKeyCount;
    private long keyCount;
    private long previousKey;
    private long increasingStepCount;
    private long decreasingStepCount;
    private long zeroStepCount;
    /** The first row whose key is 0 to 60 minutes before its predecessor's, and the same for after. */
    private @Nullable Row firstShortDecrease;

    private @Nullable Row firstShortIncrease;
    /** These are early only if they start or end the file, since a new series can also start a day earlier. */
    private @Nullable Row earlyFirstRow;

    private @Nullable Row earlyLastRow;

    void addRow(Row row, long key) {
        if (keyCount > 0) {
            long step = key - previousKey;
            if (firstShortDecrease == null && step <= 0 && step > -MICROS_PER_HOUR) {
                firstShortDecrease = row;
            }
            if (firstShortIncrease == null && step >= 0 && step < MICROS_PER_HOUR) {
                firstShortIncrease = row;
            }
            if (step == 0) {
                zeroStepCount++;
                return;
            }
            increasingStepCount += step > 0 ? 1 : 0;
            decreasingStepCount += step < 0 ? 1 : 0;
        }
        previousKey = key;
        keyCount++;
        addToWindow(row, key);
    }

    /** Records a row only for the check of midnights, for which the approximate key of a deferred row suffices. */
    void addToWindow(Row row, long key) {
        if (windowKeyCount > 0 && key == keys[WINDOW_SIZE - 1]) {
            return;
        }
        for (int index = 1; index < WINDOW_SIZE; index++) {
            keys[index - 1] = keys[index];
            rows[index - 1] = rows[index];
        }
        keys[WINDOW_SIZE - 1] = key;
        rows[WINDOW_SIZE - 1] = row;
        if (++windowKeyCount >= WINDOW_SIZE) {
            findEarlyRows();
        }
    }

    /** Continues with the next part of the file. The step between the parts is ignored. */
    void append(KeyOrder next) {
        earlyFirstRow = windowKeyCount == 0 ? next.earlyFirstRow : earlyFirstRow;
        earlyLastRow = next.windowKeyCount == 0 ? earlyLastRow : next.earlyLastRow;
        next.earlyRows.forEach(this::addEarlyRow);
        earlyRowCount += next.earlyRowCount;
        windowKeyCount += next.windowKeyCount;
        keyCount += next.keyCount;
        increasingStepCount += next.increasingStepCount;
        decreasingStepCount += next.decreasingStepCount;
        zeroStepCount += next.zeroStepCount;
        firstShortDecrease = firstShortDecrease == null ? next.firstShortDecrease : firstShortDecrease;
        firstShortIncrease = firstShortIncrease == null ? next.firstShortIncrease : firstShortIncrease;
    }

    /** Returns 1 if the keys mostly increase, -1 if they mostly decrease, and 0 if they have no order. */
    private int getDirection() {
        long balance = increasingStepCount - decreasingStepCount;
        return 3 * Math.abs(balance) < increasingStepCount + decreasingStepCount ? 0 : Long.signum(balance);
    }

    /** Refuses a file in which 00:00 ends its date, and reports an hour that repeats in a file without a zone. */
    void checkClockTimes(SourceFile file, KeyParser parser) {
        TimeParser timeParser = parser.getTimeParser();
        // With two or three rows a day, the early rows themselves hide the direction.
        if (timeParser.type() == ColumnType.DATE || (getDirection() == 0 && 5 * earlyRowCount < windowKeyCount)) {
            return;
        }
        addEarlyRow(earlyFirstRow);
        addEarlyRow(earlyLastRow);
        for (Row row : earlyRows) {
            if (file.options().midnight == null && parser.isWrittenAsMidnight(row)) {
                throw file.createCellError(
                        row,
                        parser.getClockColumn(),
                        "by the order of the rows, this midnight ends its date; to store it on the next date, pass --midnight end; to store it as written, pass --midnight start");
            }
        }
        Row repeatedRow = getDirection() > 0 ? firstShortDecrease : firstShortIncrease;
        // Frequent repeats are those of several series, which TimeColumnCheck reports.
        if (repeatedRow != null
                && 2 * zeroStepCount < keyCount
                && file.options().getPeriodColumn() == null
                && timeParser.type() == ColumnType.TIMESTAMP) {
            file.noticeConsumer()
                    .accept(
                            "%s: the time repeats or steps back, but a fit needs one row for each time; if the times are local and clocks go back here, pass the file's zone with --time-zone, and use a timestamptz column"
                                    .formatted(file.input().describeLocation(repeatedRow)));
        }
    }

    private void findEarlyRows() {
        long firstStep = keys[1] - keys[0];
        long middleStep = keys[2] - keys[1];
        long lastStep = keys[3] - keys[2];
        // With two rows a day, every step starts or ends at an early row.
        long step = firstStep == lastStep ? middleStep + MICROS_PER_DAY : firstStep;
        if (isWithinDay(step)
                && isOneDay(step - middleStep)
                && isOneDay(lastStep - step)
                && (firstStep != lastStep || Math.abs(step) == MICROS_PER_DAY / 2)) {
            earlyRowCount++;
            addEarlyRow(rows[2]);
        }
        if (windowKeyCount == WINDOW_SIZE
                && lastStep == middleStep
                && isWithinDay(middleStep)
                && (middleStep < 0 ? isOneDay(firstStep - middleStep) : firstStep - middleStep == MICROS_PER_DAY)) {
            earlyFirstRow = rows[0];
        }
        earlyLastRow =
                firstStep == middleStep && isWithinDay(middleStep) && isOneDay(middleStep - lastStep) ? rows[3] : null;
    }

    /** Longer steps, such as months, differ by a day as they are. */
    private static boolean isWithinDay(long step) {
        return Math.abs(step) < MICROS_PER_DAY - MICROS_PER_HOUR;
    }

    /** A local day with a clock change has 23 to 25 hours. */
    private static boolean isOneDay(long micros) {
        return Math.abs(micros - MICROS_PER_DAY) <= MICROS_PER_HOUR;
    }

    private void addEarlyRow(@Nullable Row row) {
        if (row != null && earlyRows.size() < MAX_EARLY_ROW_COUNT) {
            earlyRows.add(row);
        }
    }
}
