package io.arimadb.worker.chunk;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.arimadb.common.FairExecutor;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.chunk.ChunkMessages;
import io.arimadb.rpc.proto.BlockRun;
import io.arimadb.rpc.proto.CountKeysRequest;
import io.arimadb.rpc.proto.CountKeysResponse;
import io.arimadb.rpc.proto.FetchRowsRequest;
import io.arimadb.rpc.proto.FetchRowsResponse;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.KeyValueBuffer;
import io.arimadb.storage.block.Block;
import io.arimadb.storage.block.BlockReader;
import io.arimadb.worker.block.BlockStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLongArray;

/** The sending side of a redistribution: counts and reads key ranges of this worker's blocks. */
final class BlockSliceReader {
    private final BlockStore blockStore;
    private final FairExecutor executor;

    BlockSliceReader(BlockStore blockStore, FairExecutor executor) {
        this.blockStore = blockStore;
        this.executor = executor;
    }

    CountKeysResponse countKeys(CountKeysRequest request) {
        List<KeyRange> intervals = ChunkMessages.listIntervals(request.getGridsList());
        AtomicLongArray rowCounts = new AtomicLongArray(intervals.size());
        List<Callable<SourceBlock>> tasks = Lists.transform(listBlocks(request.getBlocksList()), source -> () -> {
            Block block = blockStore.open(source.id);
            BlockReader reader = Scratch.acquire().reader();
            for (int i = 0; i < intervals.size(); i++) {
                if (intervals.get(i).overlaps(block.getKeyRange())) {
                    rowCounts.addAndGet(i, reader.countRows(block, intervals.get(i), source.deletedRanges));
                }
            }
            return source;
        });
        executor.callAll(request.getQueueKey(), tasks);
        CountKeysResponse.Builder response = CountKeysResponse.newBuilder();
        for (int i = 0; i < intervals.size(); i++) {
            response.addRowCounts(rowCounts.get(i));
        }
        return response.build();
    }

    FetchRowsResponse fetchRows(FetchRowsRequest request) {
        List<SourceBlock> blocks = listBlocks(request.getBlocksList());
        List<Callable<ByteString>> tasks = Lists.transform(
                request.getRangesList(),
                range -> () -> encodeRows(blocks, request.getColumnIndex(), BlockMessages.fromMessage(range)));
        return FetchRowsResponse.newBuilder()
                .addAllEncodedRows(executor.callAll(request.getQueueKey(), tasks))
                .build();
    }

    /** Appends the rows of a range to the scratch pairs, on the calling thread. */
    void readRows(List<BlockRun> blocks, int columnIndex, KeyRange range, Scratch scratch) {
        listBlocks(blocks).forEach(source -> readRows(source, columnIndex, range, scratch));
    }

    private void readRows(SourceBlock source, int columnIndex, KeyRange range, Scratch scratch) {
        scratch.reader()
                .readPairs(blockStore.open(source.id), columnIndex, range, source.deletedRanges, scratch.pairs());
    }

    private ByteString encodeRows(List<SourceBlock> blocks, int columnIndex, KeyRange range) {
        Scratch scratch = Scratch.acquire();
        KeyValueBuffer pairs = scratch.pairs();
        for (SourceBlock source : blocks) {
            pairs.clear();
            readRows(source, columnIndex, range, scratch);
            if (pairs.size() > 0) {
                scratch.codec().encode(pairs, 0, pairs.size(), scratch.output());
            }
        }
        return ByteString.copyFrom(
                scratch.output().getBytes(), 0, scratch.output().size());
    }

    private static List<SourceBlock> listBlocks(List<BlockRun> runs) {
        List<SourceBlock> blocks = new ArrayList<>();
        for (BlockRun run : runs) {
            KeyRangeSet deletedRanges =
                    new KeyRangeSet(Lists.transform(run.getDeletedRangesList(), BlockMessages::fromMessage));
            for (int sequence : run.getSequencesList()) {
                blocks.add(new SourceBlock(new BlockId(run.getTransactionId(), sequence), deletedRanges));
            }
        }
        return blocks;
    }

    private record SourceBlock(BlockId id, KeyRangeSet deletedRanges) {}
}
