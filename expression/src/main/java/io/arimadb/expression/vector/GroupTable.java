package io.arimadb.expression.vector;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ObjectArrays;
import com.google.common.math.IntMath;
import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/**
 * Numbers the distinct keys of rows from 0, in the order of their first appearance. NULLs are equal. Only {@link #findGroups} is
 * thread-safe.
 *
 * <p>A key is held as <i>words</i>: a rank or a dictionary code for each column, and a mask of its NULLs once any key has had one.
 * Each step is a loop over one array, so that the cache misses of successive rows overlap: the rows are hashed, then matched with
 * groups by their hashes alone, and then compared word by word. After a collision they are matched again, exactly.
 */
public final class GroupTable {
    /** The NULL mask has a bit for each. */
    public static final int MAX_KEY_COUNT = Long.SIZE;

    private static final long HASH_MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;
    private static final int DICTIONARY_ENTRY_BYTES = 112;

    /** The slots of a smaller table stay in a core's cache. */
    private static final int MIN_PREFETCHED_SLOT_COUNT = 1 << 15;

    private static final int RUN_SAMPLE_SIZE = 64;
    private static final int MIN_RUN_LENGTH = 8;
    private static final int[] NO_GROUPS = {};

    private final int keyCount;
    private final boolean distinguishesBits;
    private final Map<String, Integer> codesByText = new HashMap<>();

    /** By word, and then by group. */
    private long[][] words;

    private long[] hashesByGroup;

    /** The lower half of a key's hash, and its group plus 1, or 0 if the slot is free. The hash's upper bits choose the slot. */
    private long[] slots;

    private int groupCount;
    private int[] lastGroups = NO_GROUPS;

    /** The dictionary of the last text column that was added. If the next one shares it, each element's code plus 1 is kept once known. */
    private String[] lastDictionary = ValueVector.NO_TEXTS;

    private int[] lastDictionaryCodes = {};
    private long dictionaryBytes;

    /** @param distinguishesBits whether 0 and -0 are different keys */
    public GroupTable(int keyCount, boolean distinguishesBits, int expectedGroupCount) {
        checkArgument(keyCount <= MAX_KEY_COUNT, "keyCount is %s", keyCount);
        this.keyCount = keyCount;
        this.distinguishesBits = distinguishesBits;
        words = new long[keyCount][expectedGroupCount];
        hashesByGroup = new long[expectedGroupCount];
        slots = new long[IntMath.ceilingPowerOfTwo(2 * expectedGroupCount + 2)];
    }

    /** Returns a hash of each row that depends only on its values, and is independent of the hashes within a table. */
    public static long[] hashRows(VectorBatch keys) {
        long[] hashes = new long[keys.getRowCount()];
        for (int index = 0; index < keys.getColumnCount(); index++) {
            ValueVector column = keys.getColumn(index);
            boolean isText = column.isText();
            for (int row = 0; row < hashes.length; row++) {
                long word =
                        column.isNull(row) ? -1 : isText ? column.getText(row).hashCode() : column.getRank(row);
                long mixed = (hashes[row] + word + 1) * 0xBF58_476D_1CE4_E5B9L;
                mixed = (mixed ^ (mixed >>> 31)) * 0x94D0_49BB_1331_11EBL;
                hashes[row] = mixed ^ (mixed >>> 29);
            }
        }
        return hashes;
    }

    public int getGroupCount() {
        return groupCount;
    }

    /** Returns the heap that the groups need, without spare capacity. */
    public long estimateBytes() {
        return (long) Long.BYTES * (words.length + 3) * groupCount + dictionaryBytes;
    }

    /** Returns the group of each row, and creates those that are missing. The next call may overwrite the result. */
    public int[] addGroups(VectorBatch keys) {
        int rowCount = keys.getRowCount();
        if (rowCount > VectorBatch.TARGET_ROW_COUNT) {
            int[] groups = new int[rowCount];
            for (int startRow = 0; startRow < rowCount; startRow += VectorBatch.TARGET_ROW_COUNT) {
                int[] sliceGroups = addGroups(keys.sliceRows(startRow));
                System.arraycopy(sliceGroups, 0, groups, startRow, sliceGroups.length);
            }
            return groups;
        }
        lastGroups = matchRuns(encodeKeys(keys, /* inserts= */ true), rowCount, this::addKeys, lastGroups);
        return lastGroups;
    }

    /** Returns the group of each row, or -1 if there is none or its key has a NULL. */
    public int[] findGroups(VectorBatch keys) {
        return matchRuns(encodeKeys(keys, /* inserts= */ false), keys.getRowCount(), this::findKeys, NO_GROUPS);
    }

    /** Applies {@code matcher} to only the first row of each run of equal keys, if the leading rows have long runs. It may return {@code buffer}. */
    private static int[] matchRuns(
            long[][] rowWords, int rowCount, BiFunction<long[][], Integer, int[]> matcher, int[] buffer) {
        if (rowCount < RUN_SAMPLE_SIZE
                || findRunStarts(rowWords, RUN_SAMPLE_SIZE).length > RUN_SAMPLE_SIZE / MIN_RUN_LENGTH) {
            return matcher.apply(rowWords, rowCount);
        }
        int[] starts = findRunStarts(rowWords, rowCount);
        long[][] runWords = new long[rowWords.length][starts.length];
        for (int index = 0; index < rowWords.length; index++) {
            for (int run = 0; run < starts.length; run++) {
                runWords[index][run] = rowWords[index][starts[run]];
            }
        }
        int[] runGroups = matcher.apply(runWords, starts.length);
        int[] groups = buffer.length == rowCount ? buffer : new int[rowCount];
        for (int run = 0; run < starts.length; run++) {
            Arrays.fill(groups, starts[run], run + 1 < starts.length ? starts[run + 1] : rowCount, runGroups[run]);
        }
        return groups;
    }

    private static int[] findRunStarts(long[][] rowWords, int rowCount) {
        int[] starts = new int[RUN_SAMPLE_SIZE];
        int[] ends = new int[rowWords.length];
        int count = 0;
        for (int start = 0; start < rowCount; ) {
            starts = Ints.ensureCapacity(starts, count + 1, count);
            starts[count++] = start;
            int end = rowCount;
            for (int index = 0; index < rowWords.length; index++) {
                if (ends[index] == start) {
                    ends[index] = start + 1 + countRepetitions(rowWords[index], start, rowCount);
                }
                end = Math.min(end, ends[index]);
            }
            start = end;
        }
        return Arrays.copyOf(starts, count);
    }

    /** Returns how many of the words after {@code start} equal that one, by a vectorized comparison with their predecessors. */
    private static int countRepetitions(long[] column, int start, int end) {
        int mismatch = Arrays.mismatch(column, start, end - 1, column, start + 1, end);
        return mismatch < 0 ? end - start - 1 : mismatch;
    }

    private int[] addKeys(long[][] rowWords, int rowCount) {
        reserveGroups(rowCount);
        if (rowWords.length > words.length) {
            words = ObjectArrays.concat(words, new long[hashesByGroup.length]);
        }
        long[] hashes = hashWords(rowWords, rowCount);
        int firstGroup = groupCount;
        int[] groups = matchHashes(hashes, /* inserts= */ true);
        int[] firstRows = findFirstRows(groups, firstGroup);
        for (int index = 0; index < words.length; index++) {
            long[] target = words[index];
            long[] source = rowWords[index];
            for (int position = 0; position < firstRows.length; position++) {
                target[firstGroup + position] = source[firstRows[position]];
            }
        }
        if (hasCollision(groups, rowWords)) {
            groupCount = firstGroup;
            rebuildSlots(slots.length);
            Arrays.setAll(groups, row -> matchKey(rowWords, row, hashes[row], /* inserts= */ true));
        }
        return groups;
    }

    private int[] findKeys(long[][] rowWords, int rowCount) {
        long[] hashes = hashWords(rowWords, rowCount);
        int[] groups = matchHashes(hashes, /* inserts= */ false);
        if (hasCollision(groups, rowWords)) {
            Arrays.setAll(groups, row -> matchKey(rowWords, row, hashes[row], /* inserts= */ false));
        }
        for (int row = 0; rowWords.length > keyCount && row < groups.length; row++) {
            groups[row] = rowWords[keyCount][row] == 0 ? groups[row] : -1;
        }
        return groups;
    }

    /** Returns the first row of each group from {@code firstGroup}, given the result of the last {@link #addGroups}. */
    public int[] findFirstRows(int[] groups, int firstGroup) {
        int[] rows = new int[groupCount - firstGroup];
        for (int row = 0, count = 0; count < rows.length; row++) {
            if (groups[row] == firstGroup + count) {
                rows[count++] = row;
            }
        }
        return rows;
    }

    /** Returns the hash of a key's words up to {@code word}. */
    static long mixWord(long hash, long word) {
        long product = (hash + word) * HASH_MULTIPLIER;
        return (product ^ (product >>> Integer.SIZE)) * HASH_MULTIPLIER;
    }

    /** Returns the words by index and then by row. The NULL mask is left out unless these keys or earlier ones need it. */
    private long[][] encodeKeys(VectorBatch keys, boolean inserts) {
        int rowCount = keys.getRowCount();
        long[][] rowWords = new long[keyCount][];
        long[] nullMasks = words.length > keyCount ? new long[rowCount] : null;
        for (int index = 0; index < keyCount; index++) {
            ValueVector column = keys.getColumn(index);
            rowWords[index] = encodeColumn(column, rowCount, inserts);
            for (int row = 0; column.hasNulls() && row < rowCount; row++) {
                if (column.isNull(row)) {
                    nullMasks = nullMasks == null ? new long[rowCount] : nullMasks;
                    nullMasks[row] |= 1L << index;
                    rowWords[index][row] = 0;
                }
            }
        }
        return nullMasks == null ? rowWords : ObjectArrays.concat(rowWords, nullMasks);
    }

    /** Returns the column's own array only if it has no NULL. */
    private long[] encodeColumn(ValueVector column, int rowCount, boolean inserts) {
        if (!column.isText() && (distinguishesBits || !column.type().isFloatingPoint())) {
            return column.hasNulls() ? Arrays.copyOf(column.longs(), rowCount) : column.longs();
        }
        long[] codes = new long[rowCount];
        long[] values = column.longs();
        boolean isText = column.isText();
        if (isText && inserts && repeatsDictionary(column)) {
            for (int row = 0; row < rowCount; row++) {
                int element = (int) values[row];
                if (lastDictionaryCodes[element] == 0) {
                    lastDictionaryCodes[element] = getCode(lastDictionary[element], /* inserts= */ true) + 1;
                }
                codes[row] = lastDictionaryCodes[element] - 1;
            }
            return codes;
        }
        for (int row = 0; row < rowCount; row++) {
            codes[row] = !isText
                    ? column.getRank(row)
                    : row > 0 && values[row] == values[row - 1]
                            ? codes[row - 1]
                            : getCode(column.getText(row), inserts);
        }
        return codes;
    }

    private boolean repeatsDictionary(ValueVector column) {
        boolean isRepeated = column.dictionary() == lastDictionary;
        lastDictionary = column.dictionary();
        if (!isRepeated || lastDictionaryCodes.length == 0) {
            lastDictionaryCodes = new int[isRepeated ? lastDictionary.length : 0];
        }
        return isRepeated;
    }

    private int getCode(String text, boolean inserts) {
        Integer code = codesByText.get(text);
        if (code != null || !inserts) {
            return code == null ? -1 : code;
        }
        dictionaryBytes += DICTIONARY_ENTRY_BYTES + 2L * text.length();
        codesByText.put(text, codesByText.size());
        return codesByText.size() - 1;
    }

    /** A NULL mask of 0 leaves the hash as it is without the mask. */
    private long[] hashWords(long[][] rowWords, int rowCount) {
        long[] hashes = new long[rowCount];
        for (int index = 0; index < rowWords.length; index++) {
            long[] column = rowWords[index];
            if (index < keyCount) {
                for (int row = 0; row < rowCount; row++) {
                    hashes[row] = mixWord(hashes[row], column[row]);
                }
            } else {
                for (int row = 0; row < rowCount; row++) {
                    hashes[row] += mixWord(0, column[row]) * HASH_MULTIPLIER;
                }
            }
        }
        return hashes;
    }

    private int[] matchHashes(long[] hashes, boolean inserts) {
        long[] table = slots;
        int shift = getSlotShift();
        int[] groups = new int[hashes.length];
        // These loads only fill the cache. No branch depends on them, so many are in flight at once.
        for (int row = 0; table.length >= MIN_PREFETCHED_SLOT_COUNT && row < groups.length; row++) {
            groups[row] = (int) table[(int) (hashes[row] >>> shift)];
        }
        for (int row = 0; row < groups.length; row++) {
            long hash = hashes[row];
            int slot = (int) (hash >>> shift);
            long entry = table[slot];
            while (entry != 0 && (int) (entry >>> Integer.SIZE) != (int) hash) {
                slot = (slot + 1) & (table.length - 1);
                entry = table[slot];
            }
            groups[row] = entry == 0 && inserts ? addGroup(slot, hash) : (int) entry - 1;
        }
        return groups;
    }

    private boolean hasCollision(int[] groups, long[][] rowWords) {
        long difference = 0;
        for (int index = 0; index < words.length; index++) {
            long[] stored = words[index];
            long[] column = rowWords[index];
            for (int row = 0; row < groups.length; row++) {
                difference |= groups[row] < 0 ? 0 : stored[groups[row]] ^ column[row];
            }
        }
        return difference != 0;
    }

    private int matchKey(long[][] rowWords, int row, long hash, boolean inserts) {
        int slot = (int) (hash >>> getSlotShift());
        for (; slots[slot] != 0; slot = (slot + 1) & (slots.length - 1)) {
            int group = (int) slots[slot] - 1;
            if (IntStream.range(0, words.length).allMatch(index -> words[index][group] == rowWords[index][row])) {
                return group;
            }
        }
        for (int index = 0; inserts && index < words.length; index++) {
            words[index][groupCount] = rowWords[index][row];
        }
        return inserts ? addGroup(slot, hash) : -1;
    }

    private int addGroup(int slot, long hash) {
        hashesByGroup[groupCount] = hash;
        slots[slot] = (hash << Integer.SIZE) | (groupCount + 1L);
        return groupCount++;
    }

    private int getSlotShift() {
        return Long.SIZE - Integer.numberOfTrailingZeros(slots.length);
    }

    private void reserveGroups(int count) {
        int capacity = groupCount + count;
        if (capacity > hashesByGroup.length) {
            hashesByGroup = Arrays.copyOf(hashesByGroup, Math.max(capacity, 2 * hashesByGroup.length));
            Arrays.setAll(words, index -> Arrays.copyOf(words[index], hashesByGroup.length));
        }
        if (2 * capacity > slots.length) {
            rebuildSlots(IntMath.ceilingPowerOfTwo(2 * capacity));
        }
    }

    private void rebuildSlots(int slotCount) {
        slots = new long[slotCount];
        int shift = getSlotShift();
        int count = groupCount;
        for (groupCount = 0; groupCount < count; ) {
            int slot = (int) (hashesByGroup[groupCount] >>> shift);
            while (slots[slot] != 0) {
                slot = (slot + 1) & (slotCount - 1);
            }
            var _ = addGroup(slot, hashesByGroup[groupCount]);
        }
    }
}
