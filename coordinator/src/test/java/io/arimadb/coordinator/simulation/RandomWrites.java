package io.arimadb.coordinator.simulation;

import com.google.common.collect.Lists;
import io.arimadb.coordinator.simulation.Rows.Row;
import io.arimadb.coordinator.simulation.SimulatedTable.Delete;
import io.arimadb.coordinator.simulation.SimulatedTable.Insert;
import io.arimadb.coordinator.simulation.SimulatedTable.Statement;
import io.arimadb.coordinator.simulation.SimulatedTable.Truncate;
import io.arimadb.storage.KeyRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Draws the transactions of a series whose readings are {@link #KEY_STEP} apart. Late rows fall between them. */
final class RandomWrites {
    private static final int KEY_STEP = 4;
    private static final int MAX_BLOCK_SIZE = 4 * SimulatedCluster.CHUNK_CAPACITY;

    private final Random random;
    private final int loadRowCount;
    private final long firstKey;
    private long endKey;

    /** A load has {@code loadRowCount} rows. */
    RandomWrites(Random random, int loadRowCount, long firstKey) {
        this.random = random;
        this.loadRowCount = loadRowCount;
        this.firstKey = firstKey;
        endKey = firstKey + (long) KEY_STEP * loadRowCount;
    }

    /** Returns the series in blocks that are not aligned with its chunks. If it is shuffled, each spans most keys. */
    Insert drawLoad(boolean isShuffled) {
        List<Row> rows = drawRows(new KeyRange(firstKey, firstKey + (long) KEY_STEP * loadRowCount - 1));
        if (isShuffled) {
            Collections.shuffle(rows, random);
        }
        int blockCount = random.nextInt(1, 13);
        return new Insert(Lists.partition(rows, Math.ceilDiv(rows.size(), blockCount)).stream()
                .map(Rows::new)
                .toList());
    }

    List<Statement> drawTransaction() {
        return switch (random.nextInt(18)) {
            case 0 -> List.of(new Truncate(), drawLoad(true));
            case 1 -> List.of(random.nextInt(4) == 0 ? new Truncate() : drawLoad(random.nextBoolean()));
            case 2 -> List.of(drawDeletion());
            case 3, 4, 5 -> List.of(drawAppend());
            case 6, 7, 8 -> List.of(drawLateRows());
            case 9 -> List.of(drawLateRows(), new Delete(drawRange(MAX_BLOCK_SIZE)), drawLateRows());
            case 10 -> List.of(drawRepeatedKey());
            case 11 -> List.of(drawOutliers());
            default -> drawCorrections();
        };
    }

    Delete drawDeletion() {
        return new Delete(drawRange(endKey - firstKey));
    }

    Insert drawAppend() {
        long startKey = endKey;
        endKey += (long) KEY_STEP * drawSize(MAX_BLOCK_SIZE);
        return new Insert(List.of(new Rows(drawRows(new KeyRange(startKey, endKey - 1)))));
    }

    /** Some have the key of an existing row. */
    private Insert drawLateRows() {
        return new Insert(List.of(new Rows(Stream.generate(() -> drawRow(random.nextLong(firstKey, endKey)))
                .limit(drawSize(MAX_BLOCK_SIZE))
                .toList())));
    }

    /** Can exceed a chunk, which cannot be split within a key. */
    private Insert drawRepeatedKey() {
        long key = random.nextLong(firstKey, endKey);
        return new Insert(List.of(new Rows(Stream.generate(() -> drawRow(key))
                .limit(random.nextInt(1, 3 * SimulatedCluster.CHUNK_CAPACITY / 2))
                .toList())));
    }

    private Insert drawOutliers() {
        return new Insert(List.of(new Rows(Stream.of(Long.MIN_VALUE, random.nextLong(), Long.MAX_VALUE)
                .skip(random.nextInt(3))
                .limit(random.nextInt(1, 4))
                .map(this::drawRow)
                .toList())));
    }

    /** Deletes short ranges all over the series, and inserts new rows for most of them in one block. */
    private List<Statement> drawCorrections() {
        List<Statement> statements = new ArrayList<>();
        List<Row> rows = new ArrayList<>();
        for (int count = drawSize(64); count > 0; count--) {
            KeyRange keys = drawRange(2 * KEY_STEP);
            statements.add(new Delete(keys));
            if (random.nextInt(8) > 0) {
                rows.addAll(drawRows(keys));
            }
        }
        if (!rows.isEmpty()) {
            statements.add(new Insert(List.of(new Rows(rows))));
        }
        return statements;
    }

    private KeyRange drawRange(long maxKeyCount) {
        long startKey = random.nextLong(firstKey, endKey);
        return new KeyRange(startKey, startKey + random.nextLong(maxKeyCount));
    }

    /** Small sizes are more likely. */
    private int drawSize(int maxSize) {
        return (int) StrictMath.pow(maxSize, random.nextDouble());
    }

    private List<Row> drawRows(KeyRange keys) {
        List<Row> rows = new ArrayList<>();
        for (long key = keys.firstKey(); key <= keys.lastKey(); key += KEY_STEP) {
            rows.add(drawRow(key));
        }
        return rows;
    }

    private Row drawRow(long key) {
        return new Row(key, random.nextLong(1, 1L << 40));
    }
}
