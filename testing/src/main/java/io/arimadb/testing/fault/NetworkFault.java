package io.arimadb.testing.fault;

import java.util.function.BiPredicate;

/**
 * What happens to messages between nodes.
 *
 * @param blocked tests the names of a message's sender and receiver
 * @param failsCalls whether a blocked message fails its call; otherwise it arrives when the partition ends, as on TCP
 * @param maxDelayMillis the longest random delay; most delays are far shorter
 * @param duplicateProbability the probability that a request is delivered once more, up to some seconds later
 */
record NetworkFault(
        BiPredicate<String, String> blocked, boolean failsCalls, int maxDelayMillis, double duplicateProbability) {
    static final NetworkFault NONE = new NetworkFault((_, _) -> false, false, 0, 0);

    /** The name of an unknown node that connects to a worker, followed by the port of its connection. */
    static final String UNKNOWN_NODE = "connection-";
}
