package io.arimadb.worker.fragment;

import io.arimadb.expression.vector.GroupTable;
import io.arimadb.expression.vector.VectorBatch;
import io.arimadb.rpc.fragment.SpoolReader;
import io.arimadb.rpc.proto.ExchangeInput;
import org.jspecify.annotations.Nullable;

/** Reads an {@link ExchangeInput}. */
final class SpoolInput implements TaskInput {
    private final ExchangeInput message;
    private final SpoolReader reader;

    SpoolInput(SpoolReader reader, ExchangeInput message) {
        this.message = message;
        this.reader = reader;
    }

    @Override
    public long estimateBytes() {
        return SpoolReader.MAX_HEAP_BYTES;
    }

    @Override
    public boolean isReady() {
        return reader.isReady();
    }

    @Override
    public void fetchBatches() {
        reader.fetchBatches();
    }

    /** The upper half of a hash has chosen the partition, and the lower half chooses the slice. */
    @Override
    public @Nullable VectorBatch readBatch() {
        VectorBatch batch = reader.readBatch();
        if (batch == null || message.getSliceCount() == 1) {
            return batch;
        }
        long[] hashes = GroupTable.hashRows(batch.selectColumns(message.getKeyIndexesList()));
        int[] rows = new int[hashes.length];
        int count = 0;
        for (int row = 0; row < hashes.length; row++) {
            rows[count] = row;
            count += Math.floorMod((int) hashes[row], message.getSliceCount()) == message.getSliceIndex() ? 1 : 0;
        }
        return batch.selectRows(rows, count);
    }
}
