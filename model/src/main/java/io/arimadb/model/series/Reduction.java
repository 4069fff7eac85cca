package io.arimadb.model.series;

/** How the sums of adjacent ranges of chunks combine. */
public enum Reduction {
    /** Floating-point addition, whose bits depend on the shape of the merge tree. */
    SUM(0),
    /** Addition of {@link FixedPoint} values, which is exact, so any adjacent ranges can merge. */
    FIXED_POINT_SUM(1),
    /** {@link FilterEnergies#combineSums}. */
    FILTER_ENERGIES(2);

    private final int code;

    Reduction(int code) {
        this.code = code;
    }

    public static Reduction fromCode(int code) {
        for (Reduction reduction : values()) {
            if (reduction.code == code) {
                return reduction;
            }
        }
        throw new IllegalArgumentException("unknown reduction code " + code);
    }

    /** Returns the number that stands for this reduction in messages. */
    public int getCode() {
        return code;
    }

    double[] combineSums(double[] earlier, double[] later) {
        return switch (this) {
            case SUM -> addElements(earlier, later);
            case FIXED_POINT_SUM -> FixedPoint.addElements(earlier, later);
            case FILTER_ENERGIES -> FilterEnergies.combineSums(earlier, later);
        };
    }

    private static double[] addElements(double[] left, double[] right) {
        double[] sums = new double[left.length];
        for (int i = 0; i < sums.length; i++) {
            sums[i] = left[i] + right[i];
        }
        return sums;
    }
}
