package io.arimadb.model.series;

import java.lang.foreign.Arena;
import java.util.List;

/** Computes a chunk of a {@link DerivedSeries} from that of its source, and runs another task on it. */
public interface DerivingTask extends StatefulTask {
    /** Returns the task of the derived series. */
    ChunkTask task();

    /** Returns the derived rows of the history of {@code input} and of {@code chunk}. Only the history that {@link #task} reads must be valid. */
    SeriesRows deriveRows(ChunkValues chunk, TaskInput input);

    @Override
    default ChunkGroups groups() {
        return task().groups();
    }

    @Override
    default TaskResult execute(ChunkValues chunk, TaskInput input) {
        int firstRow = input.historyRows().getRowCount();
        SeriesRows rows = deriveRows(chunk, input);
        SeriesRows history = rows.slice(Math.max(0, firstRow - task().historyLength()), firstRow);
        SeriesRows chunkRows = rows.slice(firstRow, rows.getRowCount());
        // The kernels are compiled for native memory.
        try (Arena arena = Arena.ofConfined()) {
            ChunkValues values = ChunkWriter.ofDoubles(chunkRows).write(arena);
            return ChunkOperations.execute(
                            values, List.of(new TaskInput(task(), input.firstRowIndex(), history, input.chunkInput())))
                    .getFirst();
        }
    }

    @Override
    default double[] getEndState(double[] chunkOutput) {
        return ((StatefulTask) task()).getEndState(chunkOutput);
    }

    @Override
    default void addOutputSums(double[] earlierOutput, double[] chunkOutput) {
        ((StatefulTask) task()).addOutputSums(earlierOutput, chunkOutput);
    }
}
