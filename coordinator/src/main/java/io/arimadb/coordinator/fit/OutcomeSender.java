package io.arimadb.coordinator.fit;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import io.arimadb.common.BackgroundLoop;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.OutcomeBatch;
import io.arimadb.rpc.proto.OutcomeReceipt;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Sends a driver's outcomes to the leader until they are committed or refused, or their search is stopped. An outcome waits
 * briefly for the end of its search, whose commit would otherwise queue behind that of the first fit to finish.
 */
final class OutcomeSender implements AutoCloseable {
    private static final int TARGET_BATCH_BYTES = 1 << 20;
    private static final Duration MAX_DELAY = Duration.ofMillis(250);

    private final int driverId;
    private final Function<OutcomeBatch, OutcomeReceipt> committer;
    private final BlockingQueue<Entry> queue = new LinkedBlockingQueue<>();
    private final BackgroundLoop loop;

    private record Entry(DrivenSearch search, FitOutcome outcome, boolean endsSearch) {}

    OutcomeSender(int driverId, Function<OutcomeBatch, OutcomeReceipt> committer) {
        this.driverId = driverId;
        this.committer = committer;
        loop = BackgroundLoop.start("outcome-sender", Duration.ZERO, () -> sendBatch(takeBatch()));
    }

    void addOutcomes(DrivenSearch search, List<FitOutcome> outcomes, boolean endsSearch) {
        for (int index = 0; index < outcomes.size(); index++) {
            queue.add(new Entry(search, outcomes.get(index), endsSearch && index == outcomes.size() - 1));
        }
    }

    @Override
    public void close() {
        loop.stop();
    }

    private ListMultimap<DrivenSearch, FitOutcome> takeBatch() throws InterruptedException {
        ListMultimap<DrivenSearch, FitOutcome> batch =
                MultimapBuilder.linkedHashKeys().arrayListValues().build();
        int byteCount = 0;
        Entry entry = queue.take();
        long deadlineNanos = System.nanoTime() + MAX_DELAY.toNanos();
        while (entry != null) {
            batch.put(entry.search, entry.outcome);
            byteCount += entry.outcome.getSerializedSize();
            if (entry.endsSearch) {
                deadlineNanos = System.nanoTime();
            }
            entry = byteCount < TARGET_BATCH_BYTES
                    ? queue.poll(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)
                    : null;
        }
        return batch;
    }

    private void sendBatch(ListMultimap<DrivenSearch, FitOutcome> outcomesBySearch) {
        outcomesBySearch.keySet().removeIf(DrivenSearch::isStopped);
        if (outcomesBySearch.isEmpty()) {
            return;
        }
        OutcomeBatch.Builder batch = OutcomeBatch.newBuilder().setDriverId(driverId);
        outcomesBySearch
                .asMap()
                .forEach((search, outcomes) -> batch.addEntriesBuilder()
                        .setSearchId(search.getSearch().id())
                        .setPosition(search.getPosition())
                        .addAllOutcomes(outcomes));
        try {
            OutcomeReceipt receipt = committer.apply(batch.build());
            outcomesBySearch.keySet().stream()
                    .filter(search -> receipt.getRefusedSearchIdsList()
                            .contains(search.getSearch().id()))
                    .forEach(DrivenSearch::stopFits);
        } catch (RuntimeException | Error e) {
            outcomesBySearch.forEach((search, outcome) -> addOutcomes(search, List.of(outcome), true));
            throw e;
        }
    }
}
