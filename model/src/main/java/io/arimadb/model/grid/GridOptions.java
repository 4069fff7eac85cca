package io.arimadb.model.grid;

import io.arimadb.model.EstimatorVersion;
import java.time.ZoneId;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/**
 * What a search declares of its time grid. The rest is inferred.
 *
 * @param zone the clock of a timestamptz; null for UTC, without a check that the rows follow it
 * @param isZoneDeclared false if {@code zone} is only the session's
 * @param origin the key of any grid time
 * @param requiresGrid whether rows without a regular interval are refused, unless they count as consecutive
 * @param version selects the rules that place the rows and their regressors on the grid. All nodes that read a series must apply the same ones
 * @param isModelInterval whether {@code interval} is not declared, but that of a merged series or of its model, which is applied to the rows
 * @param prefersMonthStart whether half months whose rows are all on the 15th also have the 1st, instead of the last day
 */
public record GridOptions(
        @Nullable ZoneId zone,
        boolean isZoneDeclared,
        @Nullable TimeInterval interval,
        @Nullable Long origin,
        boolean requiresGrid,
        EstimatorVersion version,
        boolean isModelInterval,
        boolean prefersMonthStart) {
    /** Declares and refuses nothing, as the searches of releases up to 0.5.2 did. */
    public static final GridOptions NONE = new GridOptions(null, false, null, null, false);

    public GridOptions(
            @Nullable ZoneId zone,
            boolean isZoneDeclared,
            @Nullable TimeInterval interval,
            @Nullable Long origin,
            boolean requiresGrid,
            EstimatorVersion version,
            boolean isModelInterval) {
        this(zone, isZoneDeclared, interval, origin, requiresGrid, version, isModelInterval, false);
    }

    public GridOptions(
            @Nullable ZoneId zone,
            boolean isZoneDeclared,
            @Nullable TimeInterval interval,
            @Nullable Long origin,
            boolean requiresGrid,
            EstimatorVersion version) {
        this(zone, isZoneDeclared, interval, origin, requiresGrid, version, false);
    }

    /** Has the latest version. */
    public GridOptions(
            @Nullable ZoneId zone,
            boolean isZoneDeclared,
            @Nullable TimeInterval interval,
            @Nullable Long origin,
            boolean requiresGrid) {
        this(zone, isZoneDeclared, interval, origin, requiresGrid, EstimatorVersion.LATEST);
    }

    public ZoneId getZoneOrUtc() {
        return zone == null ? ZoneOffset.UTC : zone;
    }

    public GridOptions withModelInterval(TimeInterval value) {
        return new GridOptions(zone, isZoneDeclared, value, origin, requiresGrid, version, true, prefersMonthStart);
    }

    public GridOptions withoutRequiredGrid() {
        return new GridOptions(
                zone, isZoneDeclared, interval, origin, false, version, isModelInterval, prefersMonthStart);
    }

    public GridOptions withMonthStartPreference(boolean value) {
        return new GridOptions(zone, isZoneDeclared, interval, origin, requiresGrid, version, isModelInterval, value);
    }
}
