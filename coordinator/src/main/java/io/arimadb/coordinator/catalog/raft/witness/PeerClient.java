package io.arimadb.coordinator.catalog.raft.witness;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.MoreExecutors;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.config.CoordinatorConfig;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.NodeIdCheck;
import io.arimadb.rpc.RpcChannels;
import io.arimadb.rpc.WorkerIdCheck;
import io.arimadb.rpc.proto.Acknowledgement;
import io.arimadb.rpc.proto.CoordinatorStatus;
import io.arimadb.rpc.proto.RaftServiceGrpc;
import io.arimadb.rpc.proto.WitnessServiceGrpc;
import io.grpc.Channel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Calls to the other coordinators, and to the workers as witnesses. Replies are handled on network threads, so busy virtual threads cannot delay them. */
public final class PeerClient implements AutoCloseable {
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);

    private final CoordinatorConfig config;
    private final long generation;
    private final RpcChannels channels;
    private final List<Integer> peerIds;
    /** The peers whose replies sufficed for the last read, which the next one asks. All, until that read has succeeded. */
    private final AtomicReference<List<Integer>> readPeerIds;

    public PeerClient(CoordinatorConfig config, long generation) {
        this.config = config;
        this.generation = generation;
        channels = new RpcChannels(config.tls());
        peerIds = IntStream.range(0, config.peers().size())
                .filter(id -> id != config.coordinatorId())
                .boxed()
                .toList();
        readPeerIds = new AtomicReference<>(peerIds);
    }

    public void setClusterId(Supplier<String> clusterId) {
        channels.setClusterId(clusterId);
    }

    public RaftServiceGrpc.RaftServiceFutureStub createStub(int coordinatorId, Duration timeout) {
        Channel channel = channels.getChannel(config.peers().get(coordinatorId).raftAddress());
        return RaftServiceGrpc.newFutureStub(NodeIdCheck.attachCoordinatorId(
                        GenerationCheck.attachGeneration(channel, generation), coordinatorId))
                .withExecutor(MoreExecutors.directExecutor())
                .withDeadlineAfter(timeout);
    }

    public RaftServiceGrpc.RaftServiceStub createStreamingStub(int coordinatorId, Duration timeout) {
        return RaftServiceGrpc.newStub(createStub(coordinatorId, timeout).getChannel())
                .withExecutor(MoreExecutors.directExecutor())
                .withDeadlineAfter(timeout);
    }

    WitnessServiceGrpc.WitnessServiceFutureStub createWitnessStub(int workerId, NodeAddress address, Duration timeout) {
        return WitnessServiceGrpc.newFutureStub(WorkerIdCheck.attachWorkerId(channels.getChannel(address), workerId))
                .withExecutor(MoreExecutors.directExecutor())
                .withDeadlineAfter(timeout);
    }

    List<Integer> listPeerIds() {
        return peerIds;
    }

    /** Sends the local status to every peer, and returns their replies by coordinator id. */
    public Map<Integer, ListenableFuture<CoordinatorStatus>> exchangeStatus(CoordinatorStatus local) {
        return Maps.toMap(listPeerIds(), id -> createStub(id, STATUS_TIMEOUT).exchangeStatus(local));
    }

    /**
     * Finds, in one round trip, a leader whose commit index covers every acknowledged command. The future fails if the replies
     * confirm no leader.
     *
     * <p>Ratis's linearizable read is not used: it confirms leadership only once per commit index, so an idle leader that
     * was paused and deposed returns stale state.
     */
    public CompletableFuture<CoordinatorStatus> requestReadIndex(CoordinatorStatus local) {
        CompletableFuture<CoordinatorStatus> readIndex = new CompletableFuture<>();
        List<ListenableFuture<CoordinatorStatus>> replies = new ArrayList<>();
        for (int id : readPeerIds.getAndSet(peerIds)) {
            replies.add(createStub(id, STATUS_TIMEOUT).getReadStatus(Acknowledgement.getDefaultInstance()));
        }
        replies.add(Futures.immediateFuture(local));
        replies.forEach(
                reply -> reply.addListener(() -> evaluateReplies(replies, readIndex), MoreExecutors.directExecutor()));
        return readIndex;
    }

    @Override
    public void close() {
        channels.close();
    }

    private void evaluateReplies(
            List<ListenableFuture<CoordinatorStatus>> replies, CompletableFuture<CoordinatorStatus> readIndex) {
        boolean isLastReply = replies.stream().allMatch(Future::isDone);
        List<CoordinatorStatus> statuses = replies.stream()
                .filter(reply -> reply.state() == Future.State.SUCCESS)
                .map(Future::resultNow)
                .toList();
        Optional<CoordinatorStatus> leader = Quorum.findConfirmedLeader(statuses, peerIds.size() + 1);
        if (leader.isPresent() && !readIndex.isDone()) {
            readPeerIds.set(statuses.stream()
                    .map(CoordinatorStatus::getCoordinatorId)
                    .filter(peerIds::contains)
                    .toList());
            readIndex.complete(leader.get());
        }
        if (isLastReply && !readIndex.isDone()) {
            readIndex.completeExceptionally(
                    new ArimadbException(ErrorCode.UNAVAILABLE, "no majority confirms a leader"));
        }
    }
}
