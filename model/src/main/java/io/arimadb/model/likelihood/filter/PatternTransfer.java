package io.arimadb.model.likelihood.filter;

/**
 * The elimination of an interior cluster from an {@code M} of 0, which determines that from any other. The state is extended by a constant
 * <i>multiplier</i> {@code z}, which stands for {@code M y + m} at the cluster's end state {@code y}. With the core {@code x} of the start state:
 *
 * <pre>
 * y = transition x + covariance z + offset        start M = information + transition' P transition        P = (I - M covariance)^-1 M
 * </pre>
 *
 * Only the offset depends on the scores. The arrays are {@link CoreMatrices}.
 */
record PatternTransfer(
        double[] information,
        double[] transition,
        double[] transposedTransition,
        double[] covariance,
        double logDeterminant) {}
