package io.arimadb.model.regression;

import io.arimadb.model.likelihood.VectorLoops;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import io.arimadb.model.series.TaskSize;
import java.util.List;

/** Sums the squares of each column of {@code products}. They bound its sums, and so give their fixed-point formats. */
public record ColumnEnergiesTask(CrossProductsTask products) implements ChunkTask {
    @Override
    public int historyLength() {
        return products.historyLength();
    }

    @Override
    public TaskSize estimateSize(int chunkCount, int rowCount) {
        return TaskSize.ofDoubles(products.getColumnCount(), 0, products.countRowValues());
    }

    @Override
    public TaskResult execute(ChunkValues chunk, TaskInput input) {
        VectorLoops loops = new VectorLoops();
        double[] energies = new double[products.getColumnCount()];
        products.readBlocks(chunk, input, (columns, _, isCounted) -> {
            for (int i = 0; i < columns.length && isCounted; i++) {
                energies[i] += loops.computeDot(columns[i], 0, columns[i], 0, columns[i].length);
            }
        });
        return new TaskResult(energies, List.of(new double[0]));
    }
}
