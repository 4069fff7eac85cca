package io.arimadb.coordinator.layout;

import com.google.common.primitives.Longs;
import io.arimadb.coordinator.chunk.Chunk;
import io.arimadb.coordinator.chunk.ChunkDispatcher;
import io.arimadb.coordinator.chunk.SeriesContext;
import io.arimadb.model.grid.KeySample.Window;
import io.arimadb.rpc.proto.ChunkItem;
import io.arimadb.rpc.proto.ChunkItemResult;
import io.arimadb.rpc.proto.ValueSlice;
import java.util.ArrayList;
import java.util.List;

/** Reads the keys of consecutive parts by row index. Equally spaced keys are computed, so they cost no message. */
record KeyReader(ChunkDispatcher dispatcher, SeriesContext context, List<SeriesPart> parts) {
    private record Destination(long[] keys, int offset) {}

    /** Returns the keys of each of the ascending, disjoint {@code windows}. */
    List<long[]> readKeys(List<Window> windows) {
        List<long[]> results = new ArrayList<>();
        List<Chunk> chunks = new ArrayList<>();
        List<ChunkItem> items = new ArrayList<>();
        List<Destination> destinations = new ArrayList<>();
        int partIndex = 0;
        long partStart = 0;
        for (Window window : windows) {
            long[] keys = new long[window.length()];
            results.add(keys);
            for (int offset = 0; offset < keys.length; ) {
                while (window.firstIndex() + offset
                        >= partStart + parts.get(partIndex).rowCount()) {
                    partStart += parts.get(partIndex++).rowCount();
                }
                SeriesPart part = parts.get(partIndex);
                int firstRow = (int) (window.firstIndex() + offset - partStart);
                int count = Math.min(keys.length - offset, part.rowCount() - firstRow);
                if (part.keyStep() == 0) {
                    chunks.add(part.reference().chunk());
                    items.add(part.reference()
                            .createItem()
                            .setReadKeys(ValueSlice.newBuilder()
                                    .setFirstIndex(firstRow)
                                    .setCount(count))
                            .build());
                    destinations.add(new Destination(keys, offset));
                }
                for (int i = 0; i < count; i++) {
                    keys[offset++] = part.firstKey() + (firstRow + i) * part.keyStep();
                }
            }
        }
        List<ChunkItemResult> fetched = items.isEmpty() ? List.of() : dispatcher.readItems(context, chunks, items);
        for (int i = 0; i < fetched.size(); i++) {
            long[] keys = Longs.toArray(fetched.get(i).getKeysList());
            System.arraycopy(keys, 0, destinations.get(i).keys, destinations.get(i).offset, keys.length);
        }
        return results;
    }
}
