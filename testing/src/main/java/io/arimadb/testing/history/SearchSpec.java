package io.arimadb.testing.history;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import io.arimadb.model.FitOptions;
import io.arimadb.model.Order;
import io.arimadb.model.gaps.GapFill;
import io.arimadb.model.gaps.RowOptions;
import io.arimadb.model.plan.PreparedSeries;
import io.arimadb.model.readings.OnDuplicate;
import io.arimadb.model.readings.OnGap;
import org.jspecify.annotations.Nullable;

/**
 * The arguments of a search, other than its table.
 *
 * @param firstKey {@code time_from}, or 0 to omit it
 * @param onGap null to omit it
 * @param seeded false to start from zero coefficients and, on a local cluster, zero states, which takes many more passes
 */
record SearchSpec(String orders, long firstKey, @Nullable OnGap onGap, boolean seeded) {

    String formatSubmission(String table, String requestId) {
        return "SELECT * FROM arima_submit('%s', 'value', '%s', request_id => '%s'%s%s%s)"
                .formatted(
                        table,
                        orders,
                        requestId,
                        onGap == null ? "" : ", on_gap => '" + Ascii.toLowerCase(onGap.name()) + "'",
                        firstKey == 0 ? "" : ", time_from => " + firstKey,
                        seeded ? "" : ", initial_values => 'zero'");
    }

    /** Returns whether the passes of {@code fit} also read rows that bridge gaps, which its row count omits. */
    boolean bridgesGaps(ObservedFit fit) {
        return onGap == null && fit.getCount("gap_count") > 0;
    }

    FitOptions getFitOptions() {
        return seeded ? FitOptions.DEFAULT : FitOptions.DEFAULT.withInitialValues(FitOptions.InitialValues.ZERO);
    }

    /** Throws {@code INVALID_SERIES} where the fit of {@code order} must fail. */
    PreparedSeries selectSeries(Rows rows, Order order) {
        OnGap resolved = requireNonNullElse(onGap, OnGap.DEFAULT);
        return PreparedSeries.create(
                rows.toReadings(firstKey),
                new RowOptions(firstKey, Long.MAX_VALUE, OnDuplicate.ERROR, resolved, GapFill.of(resolved, order)),
                Long::toString);
    }
}
