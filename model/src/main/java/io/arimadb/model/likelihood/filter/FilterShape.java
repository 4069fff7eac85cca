package io.arimadb.model.likelihood.filter;

import io.arimadb.model.Order;

/** The lengths of {@code phi}, {@code a} and {@code b} before padding, which determine a filter's operations. */
record FilterShape(int arLag, int integratedArLag, int maLag) {
    /**
     * The part of the state that a tile updates. After as many readings as the state has elements, only the MA block of the
     * covariance is not zero, and that block then decays.
     */
    enum Tier {
        FULL,
        MA_BLOCK,
        /** The recurrence of CSS. */
        NO_COVARIANCE
    }

    static FilterShape of(Order order) {
        return new FilterShape(order.getArLag(), order.getConditioningRowCount(), order.getMaLag());
    }

    int getSize() {
        return getVectorSize(Tier.FULL);
    }

    /** Returns the number of earlier rows on which a step depends: the lag rows of a segment, and the row before them. */
    int getHistoryLength() {
        return integratedArLag + 1;
    }

    int getVectorSize(Tier tier) {
        return Math.max(1, Math.max(tier == Tier.FULL ? integratedArLag : arLag, maLag));
    }

    int getMatrixSize(Tier tier) {
        return switch (tier) {
            case FULL -> getSize();
            case MA_BLOCK -> maLag;
            case NO_COVARIANCE -> 0;
        };
    }

    /** Returns the number of tape elements of one step: the prediction minus the value, then the covariance's first row. */
    int getTapeStride() {
        return 1 + getSize();
    }
}
