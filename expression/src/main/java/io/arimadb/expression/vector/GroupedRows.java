package io.arimadb.expression.vector;

/**
 * Row indexes in the order of their groups, and in ascending order within each.
 *
 * @param starts the position in {@code rows} of each group's first row, and then the number of rows
 */
public record GroupedRows(int[] rows, int[] starts) {
    public static GroupedRows sortByGroup(int[] groups, int groupCount) {
        int[] starts = new int[groupCount + 1];
        for (int group : groups) {
            starts[group + 1]++;
        }
        for (int group = 0; group < groupCount; group++) {
            starts[group + 1] += starts[group];
        }
        int[] positions = starts.clone();
        int[] rows = new int[groups.length];
        for (int row = 0; row < groups.length; row++) {
            rows[positions[groups[row]]++] = row;
        }
        return new GroupedRows(rows, starts);
    }

    public int getGroupCount() {
        return starts.length - 1;
    }
}
