package io.arimadb.cli.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.FairExecutor;
import io.arimadb.common.MemoryBudget;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.RpcChannels;
import io.arimadb.rpc.RpcServer;
import io.arimadb.rpc.TlsFiles;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.BlockServiceGrpc;
import io.arimadb.rpc.proto.CopyBlockRequest;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.block.BlockEncoder;
import io.arimadb.worker.block.BlockService;
import io.arimadb.worker.block.BlockStore;
import io.arimadb.worker.chunk.BulkRows;
import io.arimadb.worker.chunk.ChunkService;
import io.arimadb.worker.chunk.ChunkStore;
import io.grpc.BindableService;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Worker 0 serves no block through gRPC, so worker 1 can copy its block only over the bulk transport. */
class BulkCopyTest {
    private static final String HOST = "127.0.0.1";
    private static final BlockId ID = new BlockId(1, 0);

    private final Closer closer = Closer.create();
    private final MemoryBudget budget = new MemoryBudget(1 << 28);
    private final FairExecutor executor = new FairExecutor("compute", 1);
    private final Map<Integer, NodeAddress> addresses = new HashMap<>();

    @TempDir
    Path directory;

    private record Services(BlockStore blocks, ChunkService chunks) {}

    @AfterEach
    void closeAll() throws IOException {
        closer.close();
        executor.close();
    }

    @Test
    void copiesABlockAndReportsAMissingOne() throws Exception {
        TlsFiles tls = new TlsFiles(Files.createDirectory(directory.resolve("tls")));
        Certificates.createFiles(tls, List.of(HOST), Duration.ofDays(1));
        RpcChannels channels = new RpcChannels(tls);
        closer.register(channels::close);
        WorkerDirectory workers = new WorkerDirectory(channels);
        Services source = startWorker(0, tls, workers);
        Services target = startWorker(1, tls, workers);
        byte[] bytes = encodeBlock();
        source.blocks.write(bytes);
        await().atMost(Duration.ofMinutes(1))
                .until(() -> target.chunks.tryReadBlock(0, ID).isPresent());

        var _ = BlockServiceGrpc.newBlockingStub(workers.getChannel(1))
                .copyBlock(CopyBlockRequest.newBuilder()
                        .setId(BlockMessages.toMessage(ID))
                        .addSourceWorkerIds(0)
                        .build());

        assertThat(target.blocks.open(ID).toByteArray()).isEqualTo(bytes);
        assertThatThrownBy(() -> target.chunks.tryReadBlock(0, new BlockId(2, 0)))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE)
                .hasMessageContaining("is not stored");
    }

    private Services startWorker(int workerId, TlsFiles tls, WorkerDirectory workers) {
        BlockStore blocks = new BlockStore(List.of(directory.resolve("worker" + workerId)), 0, budget);
        closer.register(blocks::close);
        ChunkStore store = new ChunkStore(1 << 20);
        closer.register(store::close);
        BulkRows.Config config = new BulkRows.Config(new NodeAddress(HOST, 0), tls, () -> workerId);
        ChunkService chunks = new ChunkService(store, blocks::open, blocks::write, workers, executor, budget, config);
        closer.register(chunks::closeBulkTransport);
        BindableService service = workerId == 0
                ? chunks
                : new BlockService(blocks, () -> "disk", workers, executor, budget, chunks::tryReadBlock);
        RpcServer server = RpcServer.start(HOST, 0, tls, List.of(service));
        closer.register(server::close);
        addresses.put(workerId, new NodeAddress(HOST, server.getPort()));
        workers.update(addresses);
        return new Services(blocks, chunks);
    }

    private static byte[] encodeBlock() {
        RowBatch.Builder rows = RowBatch.builder(List.of(ColumnType.BIGINT, ColumnType.DOUBLE_PRECISION));
        Random random = new Random(1);
        for (int key = 0; key < 100_000; key++) {
            rows.appendLong(0, key);
            rows.appendDouble(1, random.nextGaussian());
            rows.endRow();
        }
        return BlockEncoder.encode(ID, rows.build(), 0).bytes();
    }
}
