package io.arimadb.model.start;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of the {@link StartingRule} for one order.
 *
 * @param candidates best first; a later one is used only if the earlier ones give no estimate
 * @param nestedMinimum the candidate that is the lowest minimum of the orders with a smaller q, which bounds the estimate's SSE
 */
public record Starts(List<Start> candidates, @Nullable Start nestedMinimum) {}
