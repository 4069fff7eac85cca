package io.arimadb.coordinator.fragment;

import io.arimadb.common.ArimadbException;
import io.arimadb.coordinator.table.TableBlocks;
import io.arimadb.rpc.proto.FragmentTask;
import io.arimadb.storage.ColumnFilter;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** One task for each of some blocks, which reads only the storage keys. */
record KeyInput(List<Part> parts) implements FragmentInput {
    /** The rows of one block of {@code table} that pass {@code filters}. */
    record Part(TableBlocks table, int blockIndex, List<ColumnFilter> filters) {
        ScanInput createScan() {
            return new ScanInput(table, filters, new BitSet());
        }
    }

    /** Includes the rows that are deleted or filtered. */
    long countRows() {
        return parts.stream()
                .mapToLong(part -> part.table.getBlock(part.blockIndex).rowCount())
                .sum();
    }

    @Override
    public int getTaskCount() {
        return parts.size();
    }

    @Override
    public Optional<List<Integer>> findCandidates(int taskIndex) {
        return parts.get(taskIndex).createScan().findCandidates(parts.get(taskIndex).blockIndex);
    }

    @Override
    public void describeInput(int taskIndex, FragmentTask.Builder task) {
        parts.get(taskIndex).createScan().describeInput(parts.get(taskIndex).blockIndex, task);
        task.getBlockInputBuilder().setReadsKeys(true);
    }

    @Override
    public ArimadbException explainFailure(ArimadbException failure) {
        parts.stream().map(Part::table).distinct().forEach(TableBlocks::checkReadable);
        return failure;
    }
}
