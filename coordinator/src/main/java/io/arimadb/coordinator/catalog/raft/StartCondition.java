package io.arimadb.coordinator.catalog.raft;

import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.CoordinatorSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Decides when the generation that the local state has reached may start. Its record must be confirmed, so that no old disk lets the previous
 * generation continue without it. And enough of its members must have it, since the other coordinators stop taking part. If one that stays
 * does not answer, the others send the state to the new members.
 */
final class StartCondition implements AutoCloseable {
    private final RaftNode node;
    private final CoordinatorSet next;
    private final IntFunction<StartSender> senderFactory;
    private final ConfirmationRequest confirmation;
    private final CopyPoller copies;
    private final Map<Integer, StartSender> sendersById = new HashMap<>();

    /** {@code node} is of the previous generation, and {@code senderFactory} takes an id of {@code next}. */
    StartCondition(RaftNode node, CoordinatorSet next, IntFunction<StartSender> senderFactory) {
        this.node = node;
        this.next = next;
        this.senderFactory = senderFactory;
        copies = new CopyPoller(node, next.start());
        confirmation = new ConfirmationRequest(node, next.getGeneration());
    }

    /** Returns whether the condition holds, and otherwise sends the missing requests. It does not block. */
    boolean pollResult() {
        if (!confirmation.getResult().isDone()) {
            confirmation.sendIfNeeded();
        }
        int requiredCount = CoordinatorSet.getRequiredCopyCount(
                node.getConfig().peers().size(), next.members().size());
        List<Integer> keptIds = next.listIdsKeptSince(node.getGeneration());
        long copyCount = keptIds.stream().filter(copies::pollCopy).count();
        if (copyCount < requiredCount
                && copies.hasFailedCall()
                && keptIds.contains(node.getConfig().coordinatorId())) {
            CatalogState state = node.getLocalState();
            copyCount += IntStream.range(0, next.members().size())
                    .filter(id -> !keptIds.contains(id))
                    .filter(id -> sendersById
                            .computeIfAbsent(id, senderFactory::apply)
                            .pollTransfer(state))
                    .count();
        }
        return confirmation.getResult().isDone() && copyCount >= requiredCount;
    }

    @Override
    public void close() {
        sendersById.values().forEach(StartSender::close);
    }
}
