package io.arimadb.coordinator.layout;

import com.google.common.collect.Streams;
import com.google.common.primitives.Longs;
import io.arimadb.coordinator.chunk.Chunk;
import io.arimadb.coordinator.chunk.ChunkDispatcher;
import io.arimadb.coordinator.chunk.SeriesContext;
import io.arimadb.model.grid.KeySample.Window;
import io.arimadb.model.readings.Readings;
import io.arimadb.rpc.chunk.ChunkMessages;
import io.arimadb.rpc.proto.ChunkItem;
import io.arimadb.rpc.proto.ChunkItemResult;
import io.arimadb.rpc.proto.ValueSlice;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;

/** Reads the keys of consecutive parts by row index, and their values. Equally spaced keys are computed, so they cost no message. */
record KeyReader(ChunkDispatcher dispatcher, SeriesContext context, List<SeriesPart> parts) {
    /** {@code count} rows of {@code part}, from its row {@code firstRow}, which lie at {@code offset} in a window. */
    private record Slice(SeriesPart part, int firstRow, int count, int windowIndex, int offset) {}

    /** Returns the keys of each of {@code windows}, whose first indexes ascend. */
    List<long[]> readKeys(List<Window> windows) {
        List<long[]> keys =
                windows.stream().map(window -> new long[window.length()]).toList();
        List<Slice> irregular = new ArrayList<>();
        for (Slice slice : listSlices(windows)) {
            if (slice.part.keyStep() == 0) {
                irregular.add(slice);
            }
            for (int i = 0; i < slice.count; i++) {
                keys.get(slice.windowIndex)[slice.offset + i] =
                        slice.part.firstKey() + (slice.firstRow + i) * slice.part.keyStep();
            }
        }
        readSlices(
                irregular,
                ChunkItem.Builder::setReadKeys,
                (slice, result) -> System.arraycopy(
                        Longs.toArray(result.getKeysList()),
                        0,
                        keys.get(slice.windowIndex),
                        slice.offset,
                        slice.count));
        return keys;
    }

    /** As {@link #readKeys}, with the values. */
    List<Readings> readReadings(List<Window> windows) {
        List<Readings> readings = readKeys(windows).stream()
                .map(keys -> new Readings(keys, new double[keys.length], keys.length))
                .toList();
        readSlices(
                listSlices(windows),
                ChunkItem.Builder::setRead,
                (slice, result) -> System.arraycopy(
                        ChunkMessages.toRows(List.of(result.getRows())).values(),
                        0,
                        readings.get(slice.windowIndex).values(),
                        slice.offset,
                        slice.count));
        return readings;
    }

    private List<Slice> listSlices(List<Window> windows) {
        List<Slice> slices = new ArrayList<>();
        int partIndex = 0;
        long partStart = 0;
        for (int windowIndex = 0; windowIndex < windows.size(); windowIndex++) {
            Window window = windows.get(windowIndex);
            while (window.firstIndex() < partStart) {
                partStart -= parts.get(--partIndex).rowCount();
            }
            for (int offset = 0; offset < window.length(); offset += slices.getLast().count) {
                while (window.firstIndex() + offset
                        >= partStart + parts.get(partIndex).rowCount()) {
                    partStart += parts.get(partIndex++).rowCount();
                }
                SeriesPart part = parts.get(partIndex);
                int firstRow = (int) (window.firstIndex() + offset - partStart);
                int count = Math.min(window.length() - offset, part.rowCount() - firstRow);
                slices.add(new Slice(part, firstRow, count, windowIndex, offset));
            }
        }
        return slices;
    }

    private void readSlices(
            List<Slice> slices,
            BiFunction<ChunkItem.Builder, ValueSlice, ChunkItem.Builder> operation,
            BiConsumer<Slice, ChunkItemResult> consumer) {
        if (slices.isEmpty()) {
            return;
        }
        List<ChunkItem> items = slices.stream()
                .map(slice -> operation
                        .apply(
                                slice.part.reference().createItem(),
                                ValueSlice.newBuilder()
                                        .setFirstIndex(slice.firstRow)
                                        .setCount(slice.count)
                                        .build())
                        .build())
                .toList();
        List<Chunk> chunks =
                slices.stream().map(slice -> slice.part.reference().chunk()).toList();
        Streams.forEachPair(slices.stream(), dispatcher.readItems(context, chunks, items).stream(), consumer);
    }
}
