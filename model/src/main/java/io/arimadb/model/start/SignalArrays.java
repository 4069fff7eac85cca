package io.arimadb.model.start;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The arrays of one thread's evaluations. Allocating them takes as long as an evaluation, so the thread keeps them, but only weakly, since no
 * reservation covers them in between.
 */
final class SignalArrays {
    private static final ThreadLocal<WeakReference<SignalArrays>> INSTANCES =
            ThreadLocal.withInitial(() -> new WeakReference<>(null));

    private final List<double[]> arrays = new ArrayList<>();
    private int usedCount;

    private SignalArrays() {}

    /** Invalidates the arrays that this thread has taken before. */
    static SignalArrays open() {
        SignalArrays instance = INSTANCES.get().get();
        if (instance == null) {
            instance = new SignalArrays();
            INSTANCES.set(new WeakReference<>(instance));
        }
        instance.usedCount = 0;
        return instance;
    }

    /** Returns an array of at least {@code length} elements, which are zero before {@code first} and from {@code end} on. */
    double[] takeArray(int length, int first, int end) {
        if (usedCount == arrays.size()) {
            arrays.add(new double[length]);
        } else if (arrays.get(usedCount).length < length) {
            arrays.set(usedCount, new double[length]);
        }
        double[] array = arrays.get(usedCount++);
        Arrays.fill(array, 0, first, 0);
        Arrays.fill(array, end, length, 0);
        return array;
    }
}
