package io.arimadb.model;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * Selects the arithmetic of a fit. A search pins it at its submission, so that nodes of different releases compute the same bits during a
 * rolling upgrade. Code that changes the bits of any result runs only if {@link #isAtLeast} holds (journal/cluster-version.md).
 */
public enum EstimatorVersion {

    /** That of cluster version 2. */
    SECOND,
    /** That of cluster version 3. */
    THIRD;

    public static final EstimatorVersion LATEST = THIRD;

    /** Converts a field of a message. A message that predates the field has 0, which stands for a deleted version that
     * {@link #SECOND} replaces. */
    public static EstimatorVersion fromMessage(int number) {
        checkArgument(
                number >= 0 && number <= LATEST.toMessage(), "estimator_version %s is from a later release", number);
        return values()[Math.max(0, number - 1)];
    }

    public int toMessage() {
        return ordinal() + 1;
    }

    public boolean isAtLeast(EstimatorVersion required) {
        return compareTo(required) >= 0;
    }
}
