package io.arimadb.worker.chunk;

import com.google.common.collect.Lists;
import io.arimadb.common.Blocking;
import io.arimadb.common.BudgetedCache;
import io.arimadb.common.FairExecutor;
import io.arimadb.common.MemoryBudget;
import io.arimadb.model.FitListener;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.model.OrderList;
import io.arimadb.model.estimator.Estimator;
import io.arimadb.model.gaps.GapFill;
import io.arimadb.model.gaps.GapLayout;
import io.arimadb.model.gaps.GridSelection;
import io.arimadb.model.generator.SeriesGenerator;
import io.arimadb.model.generator.SeriesSpec;
import io.arimadb.model.kernel.KernelWarmUp.IdleWait;
import io.arimadb.model.readings.KeyRuns;
import io.arimadb.model.readings.OnDuplicate;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.readings.Reading;
import io.arimadb.model.readings.TimeGrid;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.RpcChannels;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.rpc.block.BlockWriter;
import io.arimadb.rpc.chunk.ChunkMessages;
import io.arimadb.rpc.chunk.GridMessages;
import io.arimadb.rpc.proto.ChunkId;
import io.arimadb.rpc.proto.ChunkItem;
import io.arimadb.rpc.proto.ChunkView;
import io.arimadb.rpc.proto.GridPlacement;
import io.arimadb.rpc.proto.KeyRangeMessage;
import io.arimadb.rpc.proto.ProcessChunksRequest;
import io.arimadb.rpc.proto.ProcessChunksResponse;
import io.arimadb.rpc.proto.RowSelection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Gets the code of a search with missing readings compiled before one waits for it. The real estimator fits a {@link SyntheticSeries}, so
 * the warm-up has every task that such a search sends. See journal/first-search-with-gaps.md. Not thread-safe.
 */
public final class GapWarmUp implements AutoCloseable {
    private static final String USER = "the warm-up";

    /** With 24, the methods that run once for each evaluation reached the compiler's threshold in the first real search. */
    private static final int CHUNK_COUNT = 48;

    /** The least for which a chunk gets an overlap of 4,096 rows. */
    private static final int SLOT_COUNT = 66_000;

    private static final long CHUNK_MEMORY_BYTES = 16 << 20;
    private static final long CACHE_BYTES = 16 << 20;

    /** Together they visit about as many gaps as a worker's 3e7 rows have with 1% missing singly. */
    private static final int SCANS_PER_ORDER = 12;

    private static final int DAY_LENGTH = 48;
    private static final int LONG_GAP_LENGTH = 400;
    private static final TimeGrid GRID = new TimeGrid(TimeGrid.Kind.FIXED, 1, 0, 0, 0, "");
    private static final List<Order> ORDERS = OrderList.parse("(0..5,1,0..3); (2,0,1); (1,2,1)");
    private static final GapFill FILL = GapFill.of(OnGap.LIKELIHOOD, ORDERS.getFirst());
    private static final GridPlacement PLACEMENT =
            GridMessages.toMessage(new GridSelection(GRID, -2L, 2L * SLOT_COUNT), FILL);

    /** The compiler omits a branch that it has not seen, and discards its code when a search takes it. */
    private static final List<Pattern> PATTERNS = List.of(
            new Pattern(0.005, 0, false, true),
            new Pattern(0, 0.01, false, true),
            new Pattern(0.01, 0, true, true),
            new Pattern(0, 0, false, true),
            new Pattern(0.005, 0.002, false, false),
            new Pattern(0.005, 0, false, true));

    /** A task waits for the compiler for up to a second, so it must not hold a thread that a real search needs. */
    private final FairExecutor executor = new FairExecutor("warm-up-tasks", 1);

    private final MemoryBudget budget;
    private final IdleWait idleWait;
    private final ChunkStore store = new ChunkStore(CHUNK_MEMORY_BYTES);
    private final RpcChannels channels = new RpcChannels(null);
    private final Preemptions preemptions = new Preemptions(System::nanoTime);
    private final BudgetedCache statistics;
    private final List<Source> sources = new ArrayList<>();
    private long version;

    /** The gaps of a chunk, with the shares of its rows that are missing in whole days and singly. */
    private record Pattern(double dayShare, double singleShare, boolean hasLongGap, boolean hasDecimals) {}

    /** A chunk's readings, and the reading before it. */
    private record Source(KeyRuns keys, double[] values, Reading previous) {}

    /** @param idleWait is called before each request */
    public GapWarmUp(MemoryBudget budget, IdleWait idleWait) {
        this.budget = budget;
        this.idleWait = idleWait;
        statistics = new BudgetedCache(budget, USER, CACHE_BYTES);
    }

    /** Takes 15 to 30 s of processor time. */
    public void runSearch() {
        fitOrders(ORDERS);
    }

    List<FittedModel> fitOrders(List<Order> orders) {
        generateSources();
        SyntheticSeries series = new SyntheticSeries(
                IntStream.range(0, CHUNK_COUNT)
                        .mapToObj(index -> createPart(index % sources.size()))
                        .toList(),
                this::processRequest);
        Estimator estimator = new Estimator(FitOptions.DEFAULT);
        List<FittedModel> models = new ArrayList<>();
        for (Order order : orders) {
            replaceChunks();
            models.add(estimator.fitOrder(series, order, FitListener.NONE));
        }
        return models;
    }

    @Override
    public void close() {
        executor.close();
        statistics.close();
        store.close();
        channels.close();
    }

    private void generateSources() {
        SeriesGenerator generator = new SeriesGenerator(new SeriesSpec(
                2L * SLOT_COUNT * PATTERNS.size(), List.of(), 0, List.of(), 0, 1, 0, false, SeriesSpec.Shape.FEEDERS));
        SplittableRandom random = new SplittableRandom(0);
        for (Pattern pattern : PATTERNS) {
            double[] slots = new double[SLOT_COUNT + random.nextInt(SLOT_COUNT / 8)];
            generator.generateValues(slots, slots.length);
            if (!pattern.hasDecimals) {
                Arrays.setAll(slots, slot -> slots[slot] / 3);
            }
            // The second chunk starts with a missing row.
            Reading previous = new Reading(sources.size() == 1 ? -2 : -1, slots[0]);
            removeSlots(slots, DAY_LENGTH, (int) (pattern.dayShare * slots.length / DAY_LENGTH), random);
            removeSlots(slots, 1, (int) (pattern.singleShare * slots.length), random);
            removeSlots(slots, LONG_GAP_LENGTH, pattern.hasLongGap ? 1 : 0, random);
            sources.add(new Source(KeyRuns.compactSlots(0, 1, slots, slots.length), slots, previous));
        }
    }

    private static void removeSlots(double[] slots, int gapLength, int gapCount, SplittableRandom random) {
        for (int gap = 0; gap < gapCount; gap++) {
            int start = random.nextInt(1, slots.length - gapLength);
            Arrays.fill(slots, start, start + gapLength, Double.NaN);
        }
    }

    private SyntheticSeries.Part createPart(int sourceIndex) {
        Source source = sources.get(sourceIndex);
        GapLayout layout = new GapLayout(source.keys, GRID, FILL, source.previous);
        RowSelection selection = RowSelection.newBuilder()
                .setRange(KeyRangeMessage.newBuilder().setLastKey(source.values.length))
                .setOnDuplicate(OnDuplicate.ERROR.name())
                .setPrevious(ChunkMessages.toMessage(source.previous))
                .setPlacement(PLACEMENT)
                .build();
        return new SyntheticSeries.Part(
                () -> ChunkView.newBuilder()
                        .setId(createId(sourceIndex))
                        .setSelection(selection)
                        .build(),
                layout.getRowCount(),
                layout.getFilledCount());
    }

    /** Stores the chunks under a new version and scans them, so that each order derives its views and the statistics of their masks. */
    private void replaceChunks() {
        List<Integer> indexes = IntStream.range(0, sources.size()).boxed().toList();
        store.dropChunks(Lists.transform(indexes, this::createId));
        version++;
        ProcessChunksRequest.Builder scans = ProcessChunksRequest.newBuilder();
        for (int index : indexes) {
            store.addChunk(createId(index), sources.get(index).keys, sources.get(index).values);
            scans.addItems(ChunkItem.newBuilder()
                    .setIndex(index)
                    .setView(ChunkStore.toWholeView(createId(index)))
                    .setScanGrid(PLACEMENT));
        }
        for (int scan = 0; scan < SCANS_PER_ORDER; scan++) {
            processRequest(scans.build());
        }
    }

    private ChunkId createId(int sourceIndex) {
        return ChunkId.newBuilder().setTableId(sourceIndex).setVersion(version).build();
    }

    private ProcessChunksResponse processRequest(ProcessChunksRequest request) {
        try {
            idleWait.waitUntilIdle();
        } catch (InterruptedException e) {
            throw Blocking.toCanceled(e);
        }
        ProcessChunksRequest parsed = RpcCalls.call(() -> ProcessChunksRequest.parseFrom(request.toByteString()));
        BlockWriter blockWriter = new BlockWriter(new WorkerDirectory(channels));
        try (MemoryBudget.Reservation reservation = budget.openStepReservation(USER, "a pass");
                Preemptions.Progress progress = preemptions.startRequest(parsed.getPassId(), parsed.getItemsCount())) {
            return new ChunkProcessor(store, statistics, executor, progress, blockWriter, parsed)
                    .process(reservation, budget.getMaxShareBytes() / 2);
        }
    }
}
