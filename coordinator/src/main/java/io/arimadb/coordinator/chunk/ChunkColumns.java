package io.arimadb.coordinator.chunk;

import io.arimadb.rpc.proto.ChunkId;
import io.arimadb.rpc.proto.RegressorColumns;
import org.jspecify.annotations.Nullable;

/**
 * The columns of a table that a chunk has.
 *
 * @param regressors null unless the chunk serves a regression
 */
public record ChunkColumns(int valueIndex, @Nullable RegressorColumns regressors) {
    static ChunkColumns of(ChunkId id) {
        return new ChunkColumns(id.getColumnIndex(), id.hasRegressorColumns() ? id.getRegressorColumns() : null);
    }

    ChunkId.Builder createId() {
        ChunkId.Builder id = ChunkId.newBuilder().setColumnIndex(valueIndex);
        return regressors == null ? id : id.setRegressorColumns(regressors);
    }
}
