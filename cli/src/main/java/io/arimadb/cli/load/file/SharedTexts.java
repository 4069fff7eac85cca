package io.arimadb.cli.load.file;

import static java.util.Objects.requireNonNullElse;

import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One string for each of a bounded number of texts. Rows wait for their frame, and the garbage collector would otherwise copy a string for each
 * of them. A file that is sorted by time repeats its series in one order, so most texts are found after their predecessor, without hashing. Thread-safe.
 */
public final class SharedTexts {
    private static final int MAX_TEXT_COUNT =
            (int) Math.min(1 << 21, Runtime.getRuntime().maxMemory() >> 11);
    private static final int MAX_TEXT_LENGTH = 64;

    public static final SharedTexts INSTANCE = new SharedTexts();

    /** An element is set before its index is in the map. A reader may see null for a later one. */
    private final @Nullable String[] texts = new String[MAX_TEXT_COUNT + 1];

    private final Map<String, Integer> indexesByText = new ConcurrentHashMap<>();

    private SharedTexts() {}

    /** Replaces elements of {@code cells} by equal strings. */
    public void shareTexts(String[] cells) {
        BitSet missingRows = new BitSet();
        int index = -1;
        for (int row = 0; row < cells.length; row++) {
            String cell = cells[row];
            if (row > 0 && cell.equals(cells[row - 1])) {
                cells[row] = cells[row - 1];
                continue;
            }
            index = cell.equals(texts[index + 1]) ? index + 1 : indexesByText.getOrDefault(cell, -1);
            if (index >= 0) {
                cells[row] = requireNonNullElse(texts[index], cell);
            } else if (cell.length() <= MAX_TEXT_LENGTH) {
                missingRows.set(row);
            }
        }
        if (!missingRows.isEmpty() && indexesByText.size() < MAX_TEXT_COUNT) {
            addTexts(cells, missingRows);
        }
    }

    private synchronized void addTexts(String[] cells, BitSet rows) {
        int count = indexesByText.size();
        for (int row = rows.nextSetBit(0); row >= 0 && count < MAX_TEXT_COUNT; row = rows.nextSetBit(row + 1)) {
            if (!indexesByText.containsKey(cells[row])) {
                texts[count] = cells[row];
                indexesByText.put(cells[row], count++);
            }
        }
    }
}
