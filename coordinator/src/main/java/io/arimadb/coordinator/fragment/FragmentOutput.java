package io.arimadb.coordinator.fragment;

import com.google.common.util.concurrent.ListenableFuture;
import io.arimadb.common.Blocking;
import io.arimadb.rpc.proto.FragmentTask;
import io.arimadb.rpc.proto.FragmentTaskResult;

/** Collects the results of a fragment's tasks. */
interface FragmentOutput {
    boolean hasResult(int taskIndex);

    /** Describes the output of one attempt. It may block, and is called from any thread. */
    void describeOutput(int taskIndex, FragmentTask.Builder task);

    /** Waits for the {@code job} that gives the results, and cancels it if the thread is interrupted. */
    default void awaitJob(ListenableFuture<?> job) {
        Blocking.awaitOrCancel(job);
    }

    /** Returns the part of {@code result} that may queue for {@link #acceptResult}. It is called on arrival, from any thread, and does not block. */
    default FragmentTaskResult receiveResult(int taskIndex, FragmentTaskResult result) {
        return result;
    }

    /** Takes a result for a task that has none. */
    void acceptResult(int taskIndex, int workerId, FragmentTaskResult result);
}
