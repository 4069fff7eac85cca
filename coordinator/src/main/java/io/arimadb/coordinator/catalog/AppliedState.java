package io.arimadb.coordinator.catalog;

import io.arimadb.rpc.proto.CoordinatorStatus;

/**
 * A catalog state, with the Raft term of its last entry. Log indexes alone do not order states: an old disk can undo entries that were applied
 * but never confirmed, and a later leader then uses their indexes again.
 */
public record AppliedState(CatalogState state, long term) {
    public static final AppliedState EMPTY = new AppliedState(CatalogState.EMPTY, 0);

    /** Returns false if this state precedes or equals {@code published}, as it does while the log is replayed. */
    public boolean supersedes(AppliedState published) {
        return state.getLogIndex() > published.state.getLogIndex() || term > published.term;
    }

    /** Returns whether this state has reached the commit index of {@code leader} with the entries of that leader. */
    public boolean includesCommitsOf(CoordinatorStatus leader) {
        // An old disk has forgotten its vote, so two leaders can share a term. They never share an incarnation.
        return state.getLogIndex() >= leader.getCommitIndex()
                && term == leader.getTerm()
                && state.getLineage().includesRecord(leader.getIncarnation(), 0);
    }
}
