package io.arimadb.coordinator.fit;

import io.arimadb.model.FitOptions;
import io.arimadb.model.FitOptions.InitialValues;
import io.arimadb.model.FitOptions.Lagging;

/**
 * System properties with which a test makes the lagged iteration do all the work of a fit. Both are off by default,
 * because they only add passes (journal/one-layout.md). They apply to searches with {@code initial_values => 'zero'}, so
 * that one cluster runs searches with and without them. Set them on all coordinators alike.
 */
final class CrossCheckSwitches {
    private static final boolean IS_UNSEEDED = Boolean.getBoolean("arimadb.unseededStates");
    private static final boolean USES_PLAIN_LAGGING = Boolean.getBoolean("arimadb.plainLagging");

    private CrossCheckSwitches() {}

    static FitOptions applyTo(FitOptions options) {
        return options.initialValues() == InitialValues.ZERO
                ? options.withSeedStates(!IS_UNSEEDED)
                        .withLagging(USES_PLAIN_LAGGING ? Lagging.PLAIN : Lagging.CORRECTED)
                : options;
    }
}
