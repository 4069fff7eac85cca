package io.arimadb.worker.block.generator;

import io.arimadb.common.FairExecutor;
import io.arimadb.model.generator.SeriesGenerator;
import io.arimadb.model.generator.SeriesSpec;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.Executors;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Streams a generated series into some of its blocks. Only the ARIMA recurrence is sequential. */
final class SeriesPartitioner {
    private static final String QUEUE_KEY = "series generation";
    /** More parallel windows gain little, because the recurrence then dominates. */
    private static final int MAX_WINDOW_COUNT = 8;

    private final SeriesSpec spec;
    private final FairExecutor executor;
    private SeriesGenerator generator;
    private long nextRow;

    SeriesPartitioner(SeriesSpec spec, FairExecutor executor) {
        this.spec = spec;
        this.executor = executor;
        generator = new SeriesGenerator(spec);
    }

    /** Appends all their rows to the given blocks, whose indexes must exceed those of earlier calls. */
    void fillBlocks(SortedMap<Integer, GeneratedBlock> blocksByIndex) {
        if (spec.shuffle()) {
            generator = new SeriesGenerator(spec);
            nextRow = 0;
        }
        long endRow = spec.getBlockEndRow(blocksByIndex.lastKey());
        List<GeneratedBlock> blocks = List.copyOf(blocksByIndex.values());
        List<SeriesWindow> windows = createWindows(List.copyOf(blocksByIndex.keySet()), endRow - nextRow);
        while (nextRow < endRow) {
            runTasks(windows.size(), index -> {
                long firstRow = nextRow + (long) index * SeriesWindow.MAX_ROW_COUNT;
                windows.get(index).prepareRows(firstRow, Math.clamp(endRow - firstRow, 0, SeriesWindow.MAX_ROW_COUNT));
            });
            runTasks(1, _ -> windows.forEach(SeriesWindow::computeValues));
            runTasks(blocks.size(), slot -> windows.forEach(window -> window.copyRows(slot, blocks.get(slot))));
            nextRow = Math.min(endRow, nextRow + (long) windows.size() * SeriesWindow.MAX_ROW_COUNT);
        }
    }

    private List<SeriesWindow> createWindows(List<Integer> blockIndexes, long rowCount) {
        int[] slotsByBlockIndex = new int[spec.getBlockCount()];
        Arrays.fill(slotsByBlockIndex, SeriesWindow.NO_SLOT);
        for (int slot = 0; slot < blockIndexes.size(); slot++) {
            slotsByBlockIndex[blockIndexes.get(slot)] = slot;
        }
        int parallelism = Math.min(MAX_WINDOW_COUNT, executor.getThreadCount());
        return Stream.generate(() -> new SeriesWindow(spec, generator, slotsByBlockIndex, blockIndexes.size()))
                .limit(Math.min(parallelism, Math.ceilDiv(rowCount, SeriesWindow.MAX_ROW_COUNT)))
                .toList();
    }

    private void runTasks(int taskCount, IntConsumer task) {
        executor.callAll(
                QUEUE_KEY,
                IntStream.range(0, taskCount)
                        .mapToObj(index -> Executors.callable(() -> task.accept(index)))
                        .toList());
    }
}
