package io.arimadb.rpc;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.scheduler.Clock;
import io.arimadb.rpc.scheduler.Scheduler;
import io.arimadb.rpc.scheduler.SystemClock;
import io.grpc.Channel;
import io.grpc.Deadline;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;

/**
 * A process's access to the workers: resolves worker ids, which is how messages name workers, to connections, and has
 * the scheduler for calls on them. Thread-safe.
 */
public final class WorkerDirectory {
    private final Function<NodeAddress, Channel> transport;
    private final Scheduler scheduler;
    private final Map<Integer, BlockSender> blockSenders = new ConcurrentHashMap<>();
    private volatile Map<Integer, NodeAddress> addresses = Map.of();
    private volatile IntConsumer addressFetcher = _ -> {};

    /** Uses the network, real time and virtual threads. */
    public WorkerDirectory(RpcChannels channels) {
        this(channels::getChannel, SystemClock.INSTANCE, new Random(), Transport.VIRTUAL_THREADS);
    }

    public WorkerDirectory(
            Function<NodeAddress, Channel> transport, Clock clock, RandomGenerator random, Executor executor) {
        this.transport = transport;
        this.scheduler = new Scheduler(clock, random, executor, RpcCalls::toException);
    }

    public Scheduler getScheduler() {
        return scheduler;
    }

    /** Replaces the whole directory. */
    public void update(Map<Integer, NodeAddress> newAddresses) {
        addresses = Map.copyOf(newAddresses);
    }

    /** Has {@link #getChannel} call {@code fetcher} for an unknown worker id. It may block until the directory is updated. */
    public void setAddressFetcher(IntConsumer fetcher) {
        addressFetcher = fetcher;
    }

    public Map<Integer, NodeAddress> getAddresses() {
        return addresses;
    }

    public BlockSender getBlockSender(int workerId) {
        return blockSenders.computeIfAbsent(workerId, _ -> new BlockSender(Deadline.getSystemTicker()));
    }

    public Channel getChannel(int workerId) {
        if (!addresses.containsKey(workerId)) {
            addressFetcher.accept(workerId);
        }
        NodeAddress address = addresses.get(workerId);
        if (address == null) {
            throw new ArimadbException(ErrorCode.UNAVAILABLE, "the address of worker " + workerId + " is unknown");
        }
        return WorkerIdCheck.attachWorkerId(transport.apply(address), workerId);
    }
}
