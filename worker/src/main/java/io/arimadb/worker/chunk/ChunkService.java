package io.arimadb.worker.chunk;

import io.arimadb.common.Blocking;
import io.arimadb.common.BudgetedCache;
import io.arimadb.common.FairExecutor;
import io.arimadb.common.MemoryBudget;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.rpc.CallerAddress;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.rpc.block.BlockWriter;
import io.arimadb.rpc.bulk.BulkClient;
import io.arimadb.rpc.chunk.ChunkClient;
import io.arimadb.rpc.chunk.RelayGrid;
import io.arimadb.rpc.proto.Acknowledgement;
import io.arimadb.rpc.proto.ActivityRequest;
import io.arimadb.rpc.proto.ActivityResponse;
import io.arimadb.rpc.proto.BuildChunksRequest;
import io.arimadb.rpc.proto.BuildChunksResponse;
import io.arimadb.rpc.proto.BulkPort;
import io.arimadb.rpc.proto.ChunkId;
import io.arimadb.rpc.proto.ChunkInventory;
import io.arimadb.rpc.proto.ChunkServiceGrpc;
import io.arimadb.rpc.proto.ChunkView;
import io.arimadb.rpc.proto.CountKeysRequest;
import io.arimadb.rpc.proto.CountKeysResponse;
import io.arimadb.rpc.proto.DropChunksRequest;
import io.arimadb.rpc.proto.FetchRowsRequest;
import io.arimadb.rpc.proto.FetchRowsResponse;
import io.arimadb.rpc.proto.ListChunksRequest;
import io.arimadb.rpc.proto.PreemptRequest;
import io.arimadb.rpc.proto.ProcessChunksRequest;
import io.arimadb.rpc.proto.ProcessChunksResponse;
import io.arimadb.rpc.proto.ReduceSumsRequest;
import io.arimadb.rpc.proto.ReduceSumsResponse;
import io.arimadb.rpc.proto.RelayRequest;
import io.arimadb.rpc.proto.RelayResponse;
import io.arimadb.rpc.proto.SortRangesRequest;
import io.arimadb.rpc.proto.SortRangesResponse;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.block.Block;
import io.grpc.Context;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The worker's side of {@code chunks.proto}. */
public final class ChunkService extends ChunkServiceGrpc.ChunkServiceImplBase {

    private static final Duration BUFFER_IDLE_TIMEOUT = Duration.ofSeconds(2);

    private final MemoryBudget budget;
    private final BudgetedCache statistics;
    private final PartialSums partialSums;
    private final ChunkStore store;
    private final FairExecutor executor;
    private final ChunkClient peers;
    private final BlockWriter blockWriter;
    private final BlockSliceReader sliceReader;
    private final RelayMemory relayMemory;
    private final RelayBatcher relay;
    private final BufferPool buffers;
    private final @Nullable BulkRows bulk;
    private final OverlayCache overlayCache;
    private final ChunkLoader loader;
    private final RangeSorter rangeSorter;
    private final ReadingsReader readingsReader;
    private final Preemptions preemptions = new Preemptions(System::nanoTime);

    public ChunkService(
            ChunkStore store,
            Function<BlockId, Block> blockOpener,
            Consumer<byte[]> blockSink,
            WorkerDirectory directory,
            FairExecutor executor,
            MemoryBudget budget) {
        this(store, blockOpener, blockSink, directory, executor, budget, null);
    }

    /** With {@code bulkConfig}, long sorts send and receive their rows on the bulk transport, until {@link #closeBulkTransport}. */
    public ChunkService(
            ChunkStore store,
            Function<BlockId, Block> blockOpener,
            Consumer<byte[]> blockSink,
            WorkerDirectory directory,
            FairExecutor executor,
            MemoryBudget budget,
            BulkRows.@Nullable Config bulkConfig) {
        this.budget = budget;
        this.statistics = new BudgetedCache(budget, "the summaries of chunks", budget.getMaxShareBytes() / 2);
        this.partialSums = new PartialSums(statistics);
        this.store = store;
        this.executor = executor;
        this.peers = new ChunkClient(directory);
        this.blockWriter = new BlockWriter(directory);
        this.sliceReader = new BlockSliceReader(blockOpener, executor, budget);
        this.buffers = new BufferPool(budget, BUFFER_IDLE_TIMEOUT);
        this.bulk = bulkConfig == null ? null : new BulkRows(bulkConfig, peers, sliceReader, buffers, budget);
        RowFetcher fetcher = new RowFetcher(peers, bulk);
        this.relayMemory = new RelayMemory(budget);
        // Several responses share the buffers, so the lease is left to the garbage collector.
        this.relay = new RelayBatcher(
                relayMemory,
                (request, sizeListener) -> fetcher.fetchRows(
                        request.toBuilder().clearRelayedSources().build(),
                        request.getRelayedSourcesList(),
                        buffers.openLease(sizeListener)));
        RangeExchange exchange = new RangeExchange(sliceReader, fetcher, executor, budget, buffers);
        this.overlayCache = new OverlayCache(blockOpener, exchange);
        this.readingsReader = new ReadingsReader(exchange);
        DerivedChunks builder = new DerivedChunks(
                store, readingsReader, executor, new ChunkBuilder(store, exchange, overlayCache)::buildChunks);
        this.loader = new ChunkLoader(
                store, new RegressionChunks(store, readingsReader, builder::buildChunks, executor)::buildChunks);
        this.rangeSorter = new RangeSorter(exchange, blockSink);
    }

    public ReadingsReader getReadingsReader() {
        return readingsReader;
    }

    /** Starts opening the connections through which rows come from a worker. Returns false if its rows come through a relay. */
    public boolean connectToPeer(int workerId) {
        int workerCount = peers.directory().getAddresses().size();
        boolean usesRelays = workerCount > BulkClient.MAX_PEER_COUNT;
        if (usesRelays
                && (bulk == null
                        || !RelayGrid.ofWorkerCount(workerCount).sharesRowOrColumn(bulk.getWorkerId(), workerId))) {
            return false;
        }
        peers.directory().getChannel(workerId);
        if (bulk != null && !usesRelays) {
            bulk.startConnecting(workerId);
        }
        return true;
    }

    /** Returns the file of a peer's block, or empty if there is no bulk connection to it. */
    public Optional<byte[]> tryReadBlock(int workerId, BlockId id) {
        return bulk == null ? Optional.empty() : bulk.tryReadBlock(workerId, id);
    }

    public void closeBulkTransport() {
        if (bulk != null) {
            bulk.close();
        }
    }

    @Override
    public void getBulkPort(Acknowledgement request, StreamObserver<BulkPort> observer) {
        RpcCalls.respond(
                observer,
                () -> BulkPort.newBuilder()
                        .setPort(bulk == null ? 0 : bulk.getPort())
                        .build());
    }

    @Override
    public void sortRanges(SortRangesRequest request, StreamObserver<SortRangesResponse> observer) {
        RpcCalls.respondInterruptibly(observer, () -> rangeSorter.sortRanges(request));
    }

    @Override
    public void countKeys(CountKeysRequest request, StreamObserver<CountKeysResponse> observer) {
        RpcCalls.respondInterruptibly(observer, () -> sliceReader.countKeys(request));
    }

    @Override
    public void fetchRows(FetchRowsRequest request, StreamObserver<FetchRowsResponse> observer) {
        if (request.getRelayedSourcesCount() > 0) {
            RelayMemory.Allocation allocation = openCallAllocation();
            RpcCalls.respondInterruptibly(
                    observer, () -> Blocking.awaitOrCancel(relay.startFetch(request, allocation)));
            return;
        }
        BufferLease lease = buffers.openLease();
        SendQueue.Slot slot = sliceReader.openSlot(request, CallerAddress.getCurrent());
        // The caller holds a reservation, and so may this worker's own fetches from it. Waiting for the budget could
        // deadlock.
        try (MemoryBudget.Reservation reservation = budget.openReservation("(transfers)", "sending rows")) {
            RpcCalls.respondInterruptibly(observer, () -> {
                FetchRowsResponse response = sliceReader.fetchRows(request, lease, slot);
                reservation.forceResize(response.getSerializedSize());
                slot.startSending(response.getSerializedSize());
                return response;
            });
        } finally {
            // The context ends when the transport has written the response, or the call has failed.
            Context.current().addListener(_ -> slot.close(), Runnable::run);
        }
        // Only the serialization of the response reads the buffers, and it has finished.
        lease.releaseBuffers();
    }

    @Override
    public void buildChunks(BuildChunksRequest request, StreamObserver<BuildChunksResponse> observer) {
        RpcCalls.respondInterruptibly(observer, () -> loader.buildSpareChunks(request));
    }

    @Override
    public void processChunks(ProcessChunksRequest request, StreamObserver<ProcessChunksResponse> observer) {
        // The reservation lasts until the response is serialized.
        try (MemoryBudget.Reservation reservation = budget.openStepReservation(request.getQueueKey(), "a pass");
                Preemptions.Progress progress =
                        preemptions.startRequest(request.getPassId(), request.getItemsCount())) {
            RpcCalls.respondInterruptibly(
                    observer,
                    () -> partialSums
                            .findResponse(request)
                            .orElseGet(() -> new WindowedRequest(
                                            window -> createProcessor(window, progress),
                                            reservation,
                                            budget.getMaxShareBytes() / 2)
                                    .processWindows(loader, request)));
        }
    }

    @Override
    public void relayChunkRequests(RelayRequest request, StreamObserver<RelayResponse> observer) {
        RpcCalls.streamInterruptibly(
                observer, () -> RequestRelay.relayRequests(peers, request, openCallAllocation(), observer::onNext));
    }

    @Override
    public void preemptPass(PreemptRequest request, StreamObserver<Acknowledgement> observer) {
        RpcCalls.respond(observer, () -> {
            preemptions.preemptRequests(request.getPassId());
            return Acknowledgement.getDefaultInstance();
        });
    }

    @Override
    public void getActivity(ActivityRequest request, StreamObserver<ActivityResponse> observer) {
        RpcCalls.respond(
                observer,
                () -> ActivityResponse.newBuilder()
                        .setMarker(executor.sumProcessorNanos(request.getQueueKey()))
                        .build());
    }

    @Override
    public void reduceSums(ReduceSumsRequest request, StreamObserver<ReduceSumsResponse> observer) {
        try (MemoryBudget.Reservation reservation = budget.openReservation(request.getQueueKey(), "a pass")) {
            RpcCalls.respondInterruptibly(observer, () -> partialSums.reduceSums(peers, request, reservation));
        }
    }

    @Override
    public void listChunks(ListChunksRequest request, StreamObserver<ChunkInventory> observer) {
        RpcCalls.respond(observer, store::listChunks);
    }

    @Override
    public void dropChunks(DropChunksRequest request, StreamObserver<Acknowledgement> observer) {
        RpcCalls.respond(observer, () -> {
            store.dropChunks(request.getIdsList());
            // Unlike an evicted chunk, a dropped one is not built here again.
            Set<ChunkId> ids = Set.copyOf(request.getIdsList());
            statistics.removeValues(key -> listSourceChunks(key).stream().anyMatch(ids::contains));
            Set<Long> tableIds = Set.copyOf(request.getDroppedTableIdsList());
            overlayCache.removeTables(tableIds);
            readingsReader.getCopies().removeTables(tableIds);
            return Acknowledgement.getDefaultInstance();
        });
    }

    /** Returns an allocation that lasts until the transport has written the current call's responses, or the call has failed. */
    private RelayMemory.Allocation openCallAllocation() {
        RelayMemory.Allocation allocation = relayMemory.openAllocation();
        Context.current().addListener(_ -> allocation.close(), Runnable::run);
        return allocation;
    }

    /** Returns the chunks from which the value of {@code key} in {@link #statistics} was computed. */
    private static List<ChunkId> listSourceChunks(Object key) {
        return switch (key) {
            case ChunkValues.CacheKey chunkKey
            when chunkKey.chunkId() instanceof ChunkView view -> List.of(view.getId());
            case PartialSums.Key sumKey -> sumKey.chunkIds();
            case PeerHistories.CacheKey historyKey -> List.of(historyKey.view().getId());
            default -> List.of();
        };
    }

    private Optional<ChunkProcessor> createProcessor(ProcessChunksRequest request, Preemptions.Progress progress) {
        return PeerHistories.addHistories(peers, statistics, request)
                .map(completed -> new ChunkProcessor(store, statistics, executor, progress, blockWriter, completed));
    }
}
