package io.arimadb.coordinator.catalog;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.rpc.proto.CoordinatorAddresses;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/**
 * The cluster's replicated metadata. Calls block. They throw {@code UNAVAILABLE} if no majority of coordinators
 * answers within the timeout, and {@code QUERY_CANCELED} when the calling thread is interrupted.
 */
public interface Catalog {
    /** The limit of one serialized log record. */
    int MAX_RECORD_BYTES = 4_000_000;

    /** Returns a state that includes every command acknowledged, on any coordinator, before this call. */
    CatalogState read();

    /** As {@link #read}, for a caller that shows a client only the result of {@code selector}. See {@link #confirmRead}. */
    default CatalogState read(Function<CatalogState, ?> selector) {
        CatalogState state = readUnconfirmed();
        confirmRead(state, selector);
        return state;
    }

    /**
     * As {@link #read(Function)} for the user {@code userName}. It waits for an election, but fails at once while this coordinator is known
     * to lack a quorum, so that the client tries its next host.
     */
    default CatalogState readForLogin(String userName) {
        return read(state -> state.findUser(userName));
    }

    /** As {@link #read}, but the state may include commits that one old disk could still undo. It needs no worker. */
    default CatalogState readUnconfirmed() {
        return read();
    }

    /**
     * Waits until one old disk can undo no commit or fit outcome of {@code state} that has changed the result of {@code selector}.
     * Results are compared with {@code equals}. A single coordinator also waits until its workers have ruled out an old disk, unless the
     * result is an administrator from {@link CatalogState#findUser}.
     */
    default void confirmRead(CatalogState state, Function<CatalogState, ?> selector) {}

    /** As {@link #confirmRead} for all of {@code state}, but returns false after {@code timeout}. */
    default boolean tryConfirmState(CatalogState state, Duration timeout) {
        return true;
    }

    /**
     * Returns this coordinator's latest state without waiting. It holds only committed commands, but may lag, and is
     * {@link CatalogState#EMPTY} at startup.
     */
    CatalogState getLocalState();

    /**
     * Applies a command from {@link CatalogCommands} exactly once, retrying across leader changes. On return, the local
     * state includes it.
     *
     * @return the result that the command's factory method documents, otherwise 0
     * @throws ArimadbException the state machine's refusal, which changed nothing; or {@code OUTCOME_UNKNOWN} after a
     *     timeout or an interruption, in which case the command may still take effect
     */
    @CanIgnoreReturnValue
    long execute(CatalogCommand command);

    /**
     * As {@link #execute}, but after {@code OUTCOME_UNKNOWN} it keeps resending the command in the background. If the
     * command then turns out to have succeeded, {@code lateResultHandler} receives its result.
     */
    long executeOrResolve(CatalogCommand command, LongConsumer lateResultHandler);

    /** As {@link #execute}, but fails with {@code UNAVAILABLE} and has no effect if {@code epoch} has ended. */
    @CanIgnoreReturnValue
    long executeAsLeader(long epoch, CatalogCommand command);

    /** Waits until the local state satisfies {@code condition} or the timeout expires, and returns the state. */
    CatalogState waitUntil(Predicate<CatalogState> condition, Duration timeout);

    /** Calls {@code listener} with the current local state and then with each new one, in order. It must not block. */
    Registration addChangeListener(Consumer<CatalogState> listener);

    /** Runs {@code service} whenever this coordinator is the leader, starting now if it already is. */
    void addLeaderService(LeaderService service);

    /** Returns this coordinator's zero-based index in the list of coordinators. */
    int getCoordinatorId();

    /** Returns the coordinators that this one works with. Workers have those of generation 0 from their command lines. */
    default CoordinatorAddresses getCoordinatorAddresses() {
        return CoordinatorAddresses.getDefaultInstance();
    }

    /** Returns the leader as this coordinator last saw it. */
    OptionalInt getLeaderId();

    /** Returns the progress of every coordinator, reachable or not, by id. It is valid only on the leader. */
    List<CoordinatorProgress> getCoordinatorProgress();

    /**
     * Makes this leader send a snapshot, and no entries, to a coordinator whose log ends before the committed {@code logIndex}. That
     * coordinator then stores no state that lists a block which was retired by that index.
     */
    default void raiseCatchUpIndex(long logIndex) {}

    /** Returns false while the local state may be that of an old disk, whose positions no witness must adopt. It does not block. */
    default boolean isSurveyed() {
        return true;
    }

    /** Returns where nodes report the positions that they have seen. A rolled-back catalog is unavailable. */
    WitnessReports getWitnessReports();

    /** Ends a subscription or a service. */
    interface Registration extends AutoCloseable {
        @Override
        void close();
    }

    /** Work that only the leader does. */
    interface LeaderService {
        /**
         * Starts the work without blocking. The local state already includes all commands of earlier epochs.
         *
         * @return closed when leadership ends or the catalog closes
         */
        Registration start(long epoch);
    }
}
