package io.arimadb.benchmarks.survey;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import io.arimadb.benchmarks.search.ModelRow;

/** Prints each finding of a survey as it occurs, and counts them. Thread-safe. */
final class SurveyReport {
    static final double MAX_RELATIVE_ERROR = ModelRow.MAX_RELATIVE_ERROR;

    /** The relative error of a standard error whose Hessian comes from finite differences. */
    static final double MAX_DIFFERENCED_STANDARD_ERROR = 1e-2;

    private static final double MAX_ALLOWED_FAILURE_RATE = 0.005;

    enum Finding {
        DIFFERENCE,
        ONLY_ONE_COMPLETES,
        /** The sequential fit failed on a real series, or on one that is integrated at most once. */
        FAILURE,
        /** The sequential fit failed on another series. */
        ALLOWED_FAILURE,
        ABOVE_NESTED_ORDER,
        WRONG_STANDARD_ERROR,
        DIFFERS_FROM_ORACLE,
        DEPENDS_ON_JUMP
    }

    private final Multiset<Finding> findings = EnumMultiset.create(Finding.class);
    private int fitCount;
    private long stepCount;
    private int refusalCount;
    private int fitCountAllowingFailures;
    private int pairCount;
    private double maxError;

    synchronized void recordFit(boolean allowsFailures, int fitStepCount) {
        fitCount++;
        stepCount += fitStepCount;
        fitCountAllowingFailures += allowsFailures ? 1 : 0;
    }

    /** Records an order that has no estimate on its series, such as one with too few rows. */
    synchronized void recordRefusal() {
        refusalCount++;
    }

    synchronized void recordPair(double error) {
        pairCount++;
        maxError = Math.max(maxError, error);
    }

    synchronized void recordFinding(Finding finding, String detail, String command) {
        findings.add(finding);
        System.out.printf("%s: %s%n  %s%n", finding, detail, command);
    }

    synchronized boolean meetsTargets() {
        int allowedCount = findings.count(Finding.ALLOWED_FAILURE);
        return findings.size() == allowedCount && allowedCount <= MAX_ALLOWED_FAILURE_RATE * fitCountAllowingFailures;
    }

    synchronized void printTotals() {
        System.out.printf(
                "%d pairs, largest error %.1e; %d sequential fits with %d steps, %d of them on twice-integrated series; %d invalid series%n",
                pairCount, maxError, fitCount, stepCount, fitCountAllowingFailures, refusalCount);
        for (Finding finding : Finding.values()) {
            System.out.printf("%6d %s%n", findings.count(finding), finding);
        }
    }
}
