package io.arimadb.coordinator.chunk;

import io.arimadb.rpc.proto.ChunkItem;
import io.arimadb.rpc.proto.ChunkView;
import io.arimadb.rpc.proto.RowSelection;

/** A chunk, and the view of it that a series uses. */
public record ChunkReference(Chunk chunk, ChunkView view) {
    public static ChunkReference ofWholeChunk(Chunk chunk) {
        return chunk.wholeReference;
    }

    public ChunkReference withSelection(RowSelection selection) {
        return new ChunkReference(
                chunk, view.toBuilder().setSelection(selection).build());
    }

    public ChunkItem.Builder createItem() {
        return ChunkItem.newBuilder().setView(view);
    }
}
