package io.arimadb.coordinator.fragment;

import io.arimadb.common.ArimadbException;
import io.arimadb.rpc.proto.FragmentTask;
import java.util.List;
import java.util.Optional;

/** Divides the input of a fragment among its tasks. */
interface FragmentInput {
    int getTaskCount();

    /** Returns the workers that can run the task, or empty if any can. */
    Optional<List<Integer>> findCandidates(int taskIndex);

    void describeInput(int taskIndex, FragmentTask.Builder task);

    /** Computes again the part of the input that {@code workerId} did not deliver, and every other part that is lost. */
    default void recoverOutputs(int workerId) {}

    /** Returns the error for a client, once the retries of {@code failure} have timed out. */
    default ArimadbException explainFailure(ArimadbException failure) {
        return failure;
    }
}
