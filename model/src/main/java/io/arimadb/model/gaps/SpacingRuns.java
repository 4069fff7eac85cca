package io.arimadb.model.gaps;

/**
 * The runs, among consecutive rows, of those that lie midway between their neighbors at a spacing other than the grid's.
 * A long run is a change of interval.
 */
public record SpacingRuns(long rowCount, Run leading, Run trailing, Run longest) {
    public static final SpacingRuns EMPTY = createWithoutRuns(0);

    /** {@code length} rows, the first of which is {@code spacing} after {@code startKey}. */
    public record Run(long startKey, long spacing, long length) {
        static final Run NONE = new Run(0, 0, 0);

        private Run append(Run next) {
            return length == 0 ? next : new Run(startKey, spacing, length + next.length);
        }
    }

    static SpacingRuns createWithoutRuns(long rowCount) {
        return new SpacingRuns(rowCount, Run.NONE, Run.NONE, Run.NONE);
    }

    static SpacingRuns createRow(long previousKey, long spacing) {
        Run run = new Run(previousKey, spacing, 1);
        return new SpacingRuns(1, run, run, run);
    }

    SpacingRuns append(SpacingRuns next) {
        Run joined = trailing.append(next.leading);
        Run earlier = joined.length > longest.length ? joined : longest;
        return new SpacingRuns(
                rowCount + next.rowCount,
                leading.length == rowCount ? joined : leading,
                next.trailing.length == next.rowCount ? joined : next.trailing,
                next.longest.length > earlier.length ? next.longest : earlier);
    }
}
