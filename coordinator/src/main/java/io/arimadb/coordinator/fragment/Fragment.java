package io.arimadb.coordinator.fragment;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.rpc.fragment.UnreadableSpoolException;
import io.arimadb.rpc.proto.FragmentTask;
import java.time.Duration;
import java.util.function.IntConsumer;

/**
 * The tasks that apply some operators to the parts of an input. The first result of each task counts. A result whose output is
 * lost can be discarded, and the task then gives the same bytes again. Not thread-safe.
 */
final class Fragment {
    /** For each worker. Others that have lost their outputs are recovered in the same round, and do not count. */
    private static final int MAX_RECOVERY_COUNT = 8;

    /** Lets a reader reconnect to a restarted worker. */
    private static final Duration RECOVERY_DELAY = Duration.ofMillis(250);

    private final FragmentStatement statement;
    private final FragmentTask template;
    private final FragmentInput input;
    private final FragmentOutput output;

    Fragment(FragmentStatement statement, FragmentTask template, FragmentInput input, FragmentOutput output) {
        this.statement = statement;
        this.template = template;
        this.input = input;
        this.output = output;
    }

    /** Runs the tasks that have no result, and first those of earlier fragments whose output is lost. */
    void runTasks() {
        runWithRecovery(input::recoverOutputs, () -> {
            try {
                output.awaitJob(statement
                        .getScheduler()
                        .startJob(new FragmentJob(statement, template, input, output), FragmentJob.RETRY_POLICY));
            } catch (ArimadbException e) {
                throw e.isRetryable() && !(e instanceof UnreadableSpoolException) ? input.explainFailure(e) : e;
            }
        });
    }

    /** Repeats {@code action} after passing the worker of its {@link UnreadableSpoolException} to {@code recovery}. */
    static void runWithRecovery(IntConsumer recovery, Runnable action) {
        Multiset<Integer> recoveredIds = HashMultiset.create();
        while (true) {
            try {
                action.run();
                return;
            } catch (UnreadableSpoolException e) {
                int recoveryCount = recoveredIds.add(e.getWorkerId(), 1);
                if (recoveryCount == MAX_RECOVERY_COUNT) {
                    throw new ArimadbException(e.getCode(), e.getMessage(), e);
                }
                Blocking.sleep(RECOVERY_DELAY.multipliedBy(recoveryCount));
                recovery.accept(e.getWorkerId());
            }
        }
    }
}
