package io.arimadb.model.likelihood.sample;

/**
 * Determines the {@link SampleRows} of each chunk, and the accuracy that their evaluation needs.
 *
 * @param differenceCount the order's {@code d}
 * @param mean is subtracted from the differences
 * @param marginLength the rows that a group of gaps has on each side
 * @param rowBudget the readings that take as long to evaluate as a chunk's sample should
 */
public record SampleDesign(int differenceCount, double mean, int marginLength, int rowBudget, long seriesRowCount) {}
