package io.arimadb.coordinator.catalog.raft;

import java.lang.reflect.Field;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;

/**
 * Makes a candidate wait for its vote requests until {@link RaftTransport} ends them. Ratis would give up after a follower's election
 * timeout, which is too short for the fsyncs of a slow voter. Only its timeout for the first election can change at run time, so every
 * election counts as the first. See journal/bugs/catalog/slow-failover-on-slow-disks.md.
 */
final class CandidateTimeout extends RaftProperties {
    private static final Set<String> KEYS = Set.of(
            RaftServerConfigKeys.Rpc.FIRST_ELECTION_TIMEOUT_MIN_KEY,
            RaftServerConfigKeys.Rpc.FIRST_ELECTION_TIMEOUT_MAX_KEY);

    private final BooleanSupplier isCandidate;

    CandidateTimeout(RaftProperties defaults, BooleanSupplier isCandidate) {
        super(defaults);
        this.isCandidate = isCandidate;
    }

    /** Lasts until the candidate's role changes. */
    static void extendTimeout(RaftServer.Division division) {
        try {
            Field field = division.getClass().getDeclaredField("firstElectionSinceStartup");
            field.setAccessible(true);
            // Ratis changes the role under this lock.
            synchronized (division) {
                if (division.getInfo().isCandidate()) {
                    ((AtomicBoolean) field.get(division)).set(true);
                }
            }
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this release of Ratis has no field firstElectionSinceStartup", e);
        }
    }

    @Override
    public String get(String name) {
        return KEYS.contains(name) && isCandidate.getAsBoolean()
                ? RaftSettings.VOTE_TIMEOUT.toMillis() + "ms"
                : super.get(name);
    }
}
