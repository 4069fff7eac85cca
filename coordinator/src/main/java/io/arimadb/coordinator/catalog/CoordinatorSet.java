package io.arimadb.coordinator.catalog;

import com.google.common.collect.Streams;
import io.arimadb.coordinator.config.CoordinatorConfig.Peer;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.proto.CatalogPosition;
import io.arimadb.rpc.proto.ConfirmedCommit;
import io.arimadb.rpc.proto.CoordinatorSetMessage;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The coordinators of one <em>generation</em>, which is a Raft group with fixed members. The record that creates a set is the last of the
 * previous generation, and its state is the first of the new one. See journal/coordinator-changes.md.
 *
 * @param members by coordinator id; empty in generation 0, whose members are those of the command lines
 * @param start the position of that record
 * @param lastWorkerId the highest worker id as of that record
 */
public record CoordinatorSet(List<Member> members, CatalogPosition start, int lastWorkerId) {
    public static final CoordinatorSet ORIGINAL = fromMessage(CoordinatorSetMessage.getDefaultInstance());

    /**
     * One coordinator.
     *
     * @param bootId that of the last process which answered before this or an earlier change, or 0. It cannot have forgotten anything of this generation.
     * @param firstGeneration the generation in which this machine took the id, or {@link #NEW} in a command
     */
    public record Member(Peer peer, long bootId, long firstGeneration) {
        public static final long NEW = -1;

        static Member fromMessage(CoordinatorSetMessage.Member message) {
            return new Member(
                    new Peer(NodeAddress.parse(message.getRpcAddress()), NodeAddress.parse(message.getRaftAddress())),
                    message.getBootId(),
                    message.getFirstGeneration());
        }

        CoordinatorSetMessage.Member toMessage() {
            return CoordinatorSetMessage.Member.newBuilder()
                    .setRpcAddress(peer.rpcAddress().toString())
                    .setRaftAddress(peer.raftAddress().toString())
                    .setBootId(bootId)
                    .setFirstGeneration(firstGeneration)
                    .build();
        }
    }

    public static CoordinatorSet fromMessage(CoordinatorSetMessage message) {
        return new CoordinatorSet(
                message.getMembersList().stream().map(Member::fromMessage).toList(),
                message.getStart(),
                message.getLastWorkerId());
    }

    public CoordinatorSetMessage toMessage() {
        CoordinatorSetMessage.Builder message =
                CoordinatorSetMessage.newBuilder().setStart(start).setLastWorkerId(lastWorkerId);
        members.forEach(member -> message.addMembers(member.toMessage()));
        return message.build();
    }

    /** Returns how many members must have the start on disk before it is used: a majority of the smaller set. */
    public static int getRequiredCopyCount(int previousSize, int nextSize) {
        return Math.min(previousSize, nextSize) / 2 + 1;
    }

    public long getGeneration() {
        return start.getLogIndex();
    }

    public List<Peer> getPeers() {
        return members.stream().map(Member::peer).toList();
    }

    /** Returns the start, which is confirmed once the generation has started. */
    public ConfirmedCommit getStartCommit() {
        return ConfirmedCommit.newBuilder()
                .setLogIndex(getGeneration())
                .setLastWorkerId(lastWorkerId)
                .build();
    }

    /** Returns the ids that have had the same machine since {@code generation}. */
    public List<Integer> listIdsKeptSince(long generation) {
        return IntStream.range(0, members.size())
                .filter(id -> members.get(id).firstGeneration <= generation)
                .boxed()
                .toList();
    }

    public boolean hasMember(int coordinatorId, NodeAddress rpcAddress) {
        return coordinatorId < members.size()
                && members.get(coordinatorId).peer.rpcAddress().equals(rpcAddress);
    }

    /** {@code peers} has one element for each member. */
    public CoordinatorSet withPeers(List<Peer> peers) {
        return new CoordinatorSet(
                Streams.zip(
                                members.stream(),
                                peers.stream(),
                                (member, peer) -> new Member(peer, member.bootId, member.firstGeneration))
                        .toList(),
                start,
                lastWorkerId);
    }
}
