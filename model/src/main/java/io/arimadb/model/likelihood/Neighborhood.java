package io.arimadb.model.likelihood;

import java.util.List;

/**
 * The sums at one point, and to first order at points next to it. The SSE's part comes from all rows. The log determinant depends only on which rows are
 * missing, so the change of its gradient may be extrapolated from a sample of the chunks.
 *
 * @param neighbors empty if they could not be computed
 * @param perturbedNeighbors the same with the error that the extrapolation has for the gradient at {@code center}, which all rows give
 */
public record Neighborhood(
        LikelihoodSums center, List<LikelihoodSums> neighbors, List<LikelihoodSums> perturbedNeighbors) {}
