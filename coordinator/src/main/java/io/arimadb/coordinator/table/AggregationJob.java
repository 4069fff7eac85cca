package io.arimadb.coordinator.table;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Comparators;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.ListenableFuture;
import io.arimadb.common.ArimadbException;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.rpc.proto.AggregateBlocksRequest;
import io.arimadb.rpc.proto.AggregateBlocksResponse;
import io.arimadb.rpc.proto.BlockAggregate;
import io.arimadb.rpc.scheduler.Attempt;
import io.arimadb.rpc.scheduler.Job;
import io.arimadb.rpc.scheduler.JobState;
import io.arimadb.rpc.scheduler.RetryPolicy;
import io.arimadb.rpc.scheduler.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Has one replica of each block aggregate it. A worker gets its next blocks when a request ends, so a fast worker does
 * more, and it gets those whose other replicas have the most work left, so all end together. A block without a healthy
 * replica goes to {@link Attempt#NO_WORKER}, which stands for {@link TableReader#readBlock} and its retries.
 */
final class AggregationJob implements Job {
    private static final int REQUESTS_PER_WORKER = 8;
    private static final int MAX_BLOCKS_PER_REQUEST = 64;

    /** Requests grow with their tombstones, so that all of them together do not carry blocks times tombstones. */
    private static final int TOMBSTONES_PER_BLOCK = 256;

    private static final long HEDGE_NANOS_PER_VALUE = 50;

    private final TableReader reader;
    private final Scheduler scheduler;
    private final List<BlockEntry> blocks;
    private final List<List<Integer>> replicas;
    private final AggregateBlocksRequest template;
    private final int blocksPerRequest;
    private final BlockAggregate[] results;
    /** For each live worker, the number of requests that keeps its cores busy. */
    private final Map<Integer, Integer> concurrencyByWorker = new TreeMap<>();
    /** The worker of each running attempt. */
    private final Multiset<Integer> busyWorkerIds = HashMultiset.create();

    private AggregationJob(TableReader reader, List<BlockEntry> blocks, AggregateBlocksRequest template) {
        this.reader = reader;
        this.blocks = blocks;
        this.template = template;
        scheduler = reader.getClient().getScheduler();
        replicas = blocks.stream().map(reader::getReplicas).toList();
        results = new BlockAggregate[blocks.size()];
        reader.getClient().membership().getWorkers().stream()
                .filter(WorkerStatus::live)
                .forEach(worker -> concurrencyByWorker.put(worker.id(), worker.coreCount() + 1));
        int workerCount = Math.max(1, concurrencyByWorker.size());
        concurrencyByWorker.put(Attempt.NO_WORKER, 2 * workerCount);
        blocksPerRequest = Math.max(
                Math.clamp(Math.ceilDiv(blocks.size(), workerCount * REQUESTS_PER_WORKER), 1, MAX_BLOCKS_PER_REQUEST),
                reader.getHiddenRangeCount() / TOMBSTONES_PER_BLOCK);
    }

    /** Returns the result of {@code template} for each of {@code blocks}, in their order. */
    static List<BlockAggregate> aggregateBlocks(
            TableReader reader, List<BlockEntry> blocks, AggregateBlocksRequest template) {
        AggregationJob job = new AggregationJob(reader, blocks, template);
        job.scheduler.runJob(job, RetryPolicy.withoutBackoff(ArimadbException::isRetryable));
        return List.of(job.results);
    }

    @Override
    public int getTaskCount() {
        return blocks.size();
    }

    @Override
    public boolean isDone(int taskIndex) {
        return results[taskIndex] != null;
    }

    @Override
    public List<? extends Attempt<?>> assignTasks(List<Integer> taskIndexes, JobState state) {
        Set<Integer> healthyIds = new HashSet<>(concurrencyByWorker.keySet());
        healthyIds.removeAll(state.getAvoidedWorkerIds());
        healthyIds.removeIf(scheduler.getHealth()::isPenalized);
        ListMultimap<Integer, Integer> backlogs = ArrayListMultimap.create();
        for (Integer index : taskIndexes) {
            boolean hasHealthyReplica = false;
            for (Integer workerId : replicas.get(index)) {
                hasHealthyReplica |= healthyIds.contains(workerId) && backlogs.put(workerId, index);
            }
            if (!hasHealthyReplica) {
                backlogs.put(Attempt.NO_WORKER, index);
            }
        }
        Comparator<Integer> byBacklog = Comparator.comparingInt(index -> replicas.get(index).stream()
                .mapToInt(workerId -> backlogs.get(workerId).size())
                .sum());
        // Each round gives a worker one request, so that the first workers do not take all blocks of a small table.
        List<Integer> workerIds = new ArrayList<>(backlogs.keySet());
        Collections.shuffle(workerIds, scheduler.getRandom());
        Set<Integer> assignedIndexes = new HashSet<>();
        List<Request> requests = new ArrayList<>();
        while (!workerIds.isEmpty()) {
            for (Integer workerId : List.copyOf(workerIds)) {
                List<Integer> indexes = busyWorkerIds.count(workerId) >= concurrencyByWorker.getOrDefault(workerId, 0)
                        ? List.of()
                        : backlogs.get(workerId).stream()
                                .filter(index -> !assignedIndexes.contains(index))
                                .collect(Comparators.greatest(
                                        workerId == Attempt.NO_WORKER ? 1 : blocksPerRequest, byBacklog));
                if (indexes.isEmpty()) {
                    workerIds.remove(/* element */ workerId);
                } else {
                    assignedIndexes.addAll(indexes);
                    busyWorkerIds.add(workerId);
                    requests.add(new Request(workerId, indexes));
                }
            }
        }
        return requests;
    }

    private final class Request implements Attempt<AggregateBlocksResponse> {
        private final int workerId;
        private final List<Integer> indexes;
        private final List<BlockEntry> requestBlocks;

        Request(int workerId, List<Integer> indexes) {
            this.workerId = workerId;
            this.indexes = indexes;
            requestBlocks = indexes.stream().map(blocks::get).toList();
        }

        @Override
        public int getWorkerId() {
            return workerId;
        }

        @Override
        public List<Integer> getTaskIndexes() {
            return indexes;
        }

        @Override
        public ListenableFuture<AggregateBlocksResponse> startCall() {
            return scheduler.startBlockingCall(() -> {
                AggregateBlocksRequest request = template.toBuilder()
                        .addAllBlocks(Lists.transform(requestBlocks, BlockEntry::toVisibleBlock))
                        .setTombstones(reader.selectTombstones(requestBlocks))
                        .build();
                return workerId == NO_WORKER
                        ? reader.readBlock(requestBlocks.getFirst(), stub -> stub.aggregateBlocks(request))
                        : reader.getClient().getReadStub(workerId).aggregateBlocks(request);
            });
        }

        @Override
        public void acceptResult(AggregateBlocksResponse response, long elapsedNanos) {
            busyWorkerIds.remove(workerId);
            for (int position = 0; position < indexes.size(); position++) {
                results[indexes.get(position)] = response.getBlocks(position);
            }
        }

        @Override
        public void acceptFailure(ArimadbException failure) {
            if (workerId == NO_WORKER) {
                throw failure;
            }
            busyWorkerIds.remove(workerId);
        }

        @Override
        public long getHedgeDelayNanos(long elapsedNanos) {
            long valueCount =
                    requestBlocks.stream().mapToLong(BlockEntry::rowCount).sum()
                            * (template.getColumnIndexesCount() + template.getFiltersCount());
            return workerId == NO_WORKER
                    ? NO_HEDGE
                    : BlockClient.HEDGE_DELAY.toNanos() + HEDGE_NANOS_PER_VALUE * valueCount;
        }
    }
}
