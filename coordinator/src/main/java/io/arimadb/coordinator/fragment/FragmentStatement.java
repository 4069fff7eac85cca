package io.arimadb.coordinator.fragment;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.util.concurrent.ListenableFuture;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.Memo;
import io.arimadb.coordinator.membership.Membership;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.coordinator.table.BlockClient;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.rpc.fragment.SpoolReader;
import io.arimadb.rpc.fragment.UnreadableSpoolException;
import io.arimadb.rpc.proto.BroadcastMessage;
import io.arimadb.rpc.proto.FragmentServiceGrpc;
import io.arimadb.rpc.proto.FragmentTask;
import io.arimadb.rpc.proto.FragmentTaskResult;
import io.arimadb.rpc.proto.ReadSpoolRequest;
import io.arimadb.rpc.proto.ReleaseFragmentDataRequest;
import io.arimadb.rpc.proto.SpoolOutput;
import io.arimadb.rpc.scheduler.NoResponseException;
import io.arimadb.rpc.scheduler.Scheduler;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;

/** What one execution of a pipeline keeps on the workers: its broadcasts and spools. Thread-safe. */
final class FragmentStatement implements AutoCloseable {
    /** Ends a task that cannot be hedged on a worker with a stalled disk. One that yields to searches can take minutes. */
    private static final Duration TASK_TIMEOUT = Duration.ofMinutes(10);

    private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(30);

    private static final Duration LIVENESS_INTERVAL = Duration.ofMillis(250);

    private final BlockClient client;
    private final List<BroadcastMessage> broadcasts;
    private final Set<String> dataIds = ConcurrentHashMap.newKeySet();
    private final Set<Integer> usedWorkerIds = ConcurrentHashMap.newKeySet();

    private final SetMultimap<Integer, Integer> unreadableIdsByReader = HashMultimap.create();

    private final Multiset<Integer> runningWorkerIds = ConcurrentHashMultiset.create();

    /** A worker's tasks wait for one transfer of the broadcasts. */
    private final Map<Integer, Memo<Boolean>> transfersByWorker = new ConcurrentHashMap<>();

    FragmentStatement(BlockClient client, List<BroadcastMessage> broadcasts) {
        this.client = client;
        this.broadcasts = broadcasts;
        broadcasts.forEach(broadcast -> dataIds.add(broadcast.getId()));
    }

    private WorkerDirectory getWorkers() {
        return client.directory();
    }

    Membership getMembership() {
        return client.membership();
    }

    Scheduler getScheduler() {
        return client.directory().getScheduler();
    }

    synchronized void recordUnreadableSpool(int readerId, int holderId) {
        unreadableIdsByReader.put(readerId, holderId);
    }

    /** Returns whether a spool of the worker could not be read, or it could not read those of two others and so may be cut off. */
    synchronized boolean isSuspect(int workerId) {
        return unreadableIdsByReader.get(workerId).size() > 1
                || unreadableIdsByReader.entries().stream()
                        .anyMatch(entry -> entry.getValue() == workerId
                                && unreadableIdsByReader.get(entry.getKey()).size() == 1);
    }

    boolean isLive(int workerId) {
        return client.membership().isLive(workerId);
    }

    /** Returns for each live worker the number of tasks that keeps its cores busy, while some wait for I/O. */
    Map<Integer, Integer> getCapacitiesByWorker() {
        return client.membership().getWorkers().stream()
                .filter(WorkerStatus::live)
                .collect(Collectors.toMap(WorkerStatus::id, worker -> worker.coreCount() + 1 + worker.coreCount() / 4));
    }

    SpoolOutput createSpool(List<Integer> keyIndexes, int partitionCount) {
        String id = UUID.randomUUID().toString();
        dataIds.add(id);
        return SpoolOutput.newBuilder()
                .setSpoolId(id)
                .addAllKeyIndexes(keyIndexes)
                .setPartitionCount(partitionCount)
                .build();
    }

    /** Throws {@link UnreadableSpoolException} as soon as a worker that holds a part of the task's input counts as down. */
    FragmentTaskResult runTask(int workerId, FragmentTask task) {
        return task.hasExchangeInput()
                ? callWhileLive(
                        Set.copyOf(task.getExchangeInput().getPartitions().getWorkerIdsList()),
                        () -> sendTask(workerId, task))
                : sendTask(workerId, task);
    }

    /** Throws {@link UnreadableSpoolException} as soon as the worker counts as down. */
    ByteBuffer readSpool(int workerId, ReadSpoolRequest request) {
        return callWhileLive(Set.of(workerId), () -> SpoolReader.readRemoteSpool(getWorkers(), workerId, request));
    }

    /** Sends all probes at once, and returns the workers that fail theirs. */
    Set<Integer> findLostSpools(Map<Integer, ReadSpoolRequest> probesByWorker) {
        return getScheduler()
                .mapConcurrently(
                        probesByWorker.entrySet(),
                        probe -> Optional.of(probe.getKey()).filter(id -> !passesProbe(id, probe.getValue())))
                .stream()
                .flatMap(Optional::stream)
                .collect(Collectors.toSet());
    }

    /** Throws unless the worker answers. */
    void probeWorker(int workerId) {
        sendRelease(workerId, ReleaseFragmentDataRequest.getDefaultInstance());
    }

    private boolean passesProbe(int workerId, ReadSpoolRequest probe) {
        try {
            var _ = RpcCalls.call(() -> readSpool(workerId, probe));
            return true;
        } catch (ArimadbException e) {
            if (!e.isRetryable()) {
                throw e;
            }
            if (e instanceof NoResponseException) {
                getScheduler().getHealth().recordFailure(workerId);
            }
            return false;
        }
    }

    /** A read from a worker that is paused or cut off would end only at its timeout. */
    private <T> T callWhileLive(Set<Integer> holderIds, Callable<T> call) {
        checkLive(holderIds);
        ListenableFuture<T> result = getScheduler().startBlockingCall(call);
        try {
            while (!Blocking.waitUntilDone(result, LIVENESS_INTERVAL)) {
                checkLive(holderIds);
            }
            return Blocking.await(result);
        } finally {
            result.cancel(true);
        }
    }

    private void checkLive(Set<Integer> holderIds) {
        for (int holderId : holderIds) {
            if (!isLive(holderId)) {
                throw new UnreadableSpoolException(holderId, null);
            }
        }
    }

    private FragmentTaskResult sendTask(int workerId, FragmentTask task) {
        usedWorkerIds.add(workerId);
        var stub = FragmentServiceGrpc.newBlockingStub(getWorkers().getChannel(workerId))
                .withDeadlineAfter(TASK_TIMEOUT);
        Memo<Boolean> transfer = transfersByWorker.computeIfAbsent(workerId, _ -> new Memo<>());
        runningWorkerIds.add(workerId);
        try {
            var _ = transfer.get(() -> {
                broadcasts.forEach(stub::storeBroadcast);
                return true;
            });
            return stub.runFragmentTask(task.toBuilder().setWorkerId(workerId).build());
        } catch (RuntimeException e) {
            // The worker may have restarted, or evicted a broadcast.
            transfersByWorker.remove(workerId, transfer);
            throw e;
        } finally {
            runningWorkerIds.remove(workerId);
        }
    }

    /** Counts the tasks of all the statement's jobs. */
    int countRunningTasks(int workerId) {
        return runningWorkerIds.count(workerId);
    }

    /** Does not wait. A worker that misses the request removes the data when it has been idle. */
    void releaseData(List<String> ids) {
        ids.forEach(dataIds::remove);
        var request = ReleaseFragmentDataRequest.newBuilder().addAllIds(ids).build();
        for (int workerId : ids.isEmpty() ? Set.<Integer>of() : usedWorkerIds) {
            var _ = getScheduler().startBlockingCall(Executors.callable(() -> sendRelease(workerId, request)));
        }
    }

    private void sendRelease(int workerId, ReleaseFragmentDataRequest request) {
        var _ = FragmentServiceGrpc.newBlockingStub(getWorkers().getChannel(workerId))
                .withDeadlineAfter(RELEASE_TIMEOUT)
                .releaseFragmentData(request);
    }

    @Override
    public void close() {
        releaseData(List.copyOf(dataIds));
    }
}
