package io.arimadb.coordinator.fragment;

import io.arimadb.rpc.proto.FragmentTask;
import io.arimadb.rpc.proto.FragmentTaskResult;

/** Collects the results of a fragment's tasks. */
interface FragmentOutput {
    boolean hasResult(int taskIndex);

    /** Describes the output of one attempt. It may block, and is called from any thread. */
    void describeOutput(int taskIndex, FragmentTask.Builder task);

    /** Takes a result for a task that has none. */
    void acceptResult(int taskIndex, int workerId, FragmentTaskResult result);
}
