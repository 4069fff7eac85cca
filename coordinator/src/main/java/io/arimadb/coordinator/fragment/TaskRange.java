package io.arimadb.coordinator.fragment;

import io.arimadb.common.ArimadbException;
import io.arimadb.rpc.proto.FragmentTask;
import java.util.List;
import java.util.Optional;

/** Some consecutive tasks of {@code input}. */
record TaskRange(FragmentInput input, int firstIndex, int taskCount) implements FragmentInput {
    @Override
    public int getTaskCount() {
        return taskCount;
    }

    @Override
    public Optional<List<Integer>> findCandidates(int taskIndex) {
        return input.findCandidates(firstIndex + taskIndex);
    }

    @Override
    public void describeInput(int taskIndex, FragmentTask.Builder task) {
        input.describeInput(firstIndex + taskIndex, task);
    }

    @Override
    public void recoverOutputs(int workerId) {
        input.recoverOutputs(workerId);
    }

    @Override
    public ArimadbException explainFailure(ArimadbException failure) {
        return input.explainFailure(failure);
    }
}
