package io.arimadb.coordinator.fragment;

import com.google.common.collect.Lists;
import io.arimadb.common.ArimadbException;
import io.arimadb.coordinator.table.TableBlocks;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.FragmentTask;
import io.arimadb.storage.ColumnFilter;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** One task for each block of a table, on any of its replicas. */
record ScanInput(TableBlocks table, List<ColumnFilter> filters, BitSet columnIndexes) implements FragmentInput {
    @Override
    public int getTaskCount() {
        return table.getBlockCount();
    }

    @Override
    public Optional<List<Integer>> findCandidates(int taskIndex) {
        return Optional.of(table.getReplicas(taskIndex));
    }

    @Override
    public void describeInput(int taskIndex, FragmentTask.Builder task) {
        task.setBlockInput(table.describeBlock(taskIndex)
                .addAllFilters(Lists.transform(filters, BlockMessages::toMessage))
                .addAllColumnIndexes(columnIndexes.stream().boxed().toList()));
    }

    @Override
    public ArimadbException explainFailure(ArimadbException failure) {
        table.checkReadable();
        return failure;
    }
}
