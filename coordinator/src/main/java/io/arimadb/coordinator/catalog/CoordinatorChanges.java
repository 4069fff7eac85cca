package io.arimadb.coordinator.catalog;

import com.google.common.collect.Lists;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.CoordinatorSet.Member;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.rpc.proto.CatalogPosition;
import io.arimadb.rpc.proto.CatalogRecord;
import io.arimadb.rpc.proto.ChangeCoordinators;
import java.util.List;

/** The command that ends a generation of coordinators, and its effect on the state. */
public final class CoordinatorChanges {
    private CoordinatorChanges() {}

    public static CatalogCommand createCommand(UserIdentity actor, long previousGeneration, List<Member> members) {
        return CatalogCommand.newBuilder()
                .setChangeCoordinators(ChangeCoordinators.newBuilder()
                        .setActor(actor.name())
                        .setActorId(actor.id())
                        .setPreviousGeneration(previousGeneration)
                        .addAllMembers(Lists.transform(members, Member::toMessage)))
                .build();
    }

    /** Throws unless {@code actor} may change the coordinators of this cluster. */
    public static void checkChange(CatalogState state, UserIdentity actor) {
        state.users.checkAdministrator(actor, "change the coordinators");
        state.getClusterVersion().checkAtLeast(ClusterVersion.SECOND, "a change of the coordinators");
        if (state.getWorkers().stream().allMatch(worker -> worker.state() == WorkerState.REMOVED)) {
            throw new ArimadbException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "a change of the coordinators needs a worker as a witness, but the cluster has none; start one first");
        }
    }

    static void applyChange(CatalogState previous, StateBuilder next, CatalogRecord record) {
        ChangeCoordinators command = record.getCommand().getChangeCoordinators();
        checkChange(previous, new UserIdentity(command.getActor(), command.getActorId()));
        if (command.getPreviousGeneration() != record.getGeneration()) {
            throw new ArimadbException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "another call has changed the coordinators meanwhile; check arimadb_coordinators");
        }
        CatalogPosition start = previous.lineage.position();
        List<Member> members = command.getMembersList().stream()
                .map(Member::fromMessage)
                .map(member -> member.firstGeneration() == Member.NEW
                        ? new Member(member.peer(), member.bootId(), start.getLogIndex())
                        : member)
                .toList();
        next.coordinators =
                new CoordinatorSet(members, start, previous.getWorkers().size());
        for (int removedId : previous.sessions.tailMap(members.size()).keySet()) {
            next.transactions = next.transactions.closeTransactionsOf(removedId);
            new TableEditor(previous, next).dropTemporaryTables(removedId);
            next.sessions = next.sessions.minus(removedId);
        }
    }
}
