package io.arimadb.benchmarks;

import com.google.common.util.concurrent.UncheckedExecutionException;
import io.arimadb.common.TaskGroup;
import java.util.List;

/** Concurrent calls that may throw checked exceptions, such as those of JDBC. */
public final class Tasks {
    /** A function that may throw. */
    public interface CheckedFunction<I, T> {
        T apply(I input) throws Exception;
    }

    private Tasks() {}

    /** Returns the results in the order of {@code inputs}, or throws the first failure. */
    public static <I, T> List<T> mapConcurrently(List<I> inputs, int concurrency, CheckedFunction<I, T> function) {
        return TaskGroup.mapConcurrently(inputs, concurrency, input -> {
            try {
                return function.apply(input);
            } catch (Exception e) {
                throw new UncheckedExecutionException(e);
            }
        });
    }
}
