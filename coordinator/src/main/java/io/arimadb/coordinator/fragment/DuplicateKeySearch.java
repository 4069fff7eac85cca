package io.arimadb.coordinator.fragment;

import com.google.common.collect.Lists;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.coordinator.table.KeyEncoder;
import io.arimadb.coordinator.table.KeySearch;
import io.arimadb.coordinator.table.TableBlocks;
import io.arimadb.expression.bound.BoundExpression;
import io.arimadb.expression.plan.AggregateCall;
import io.arimadb.expression.plan.Operator;
import io.arimadb.expression.plan.Pipeline;
import io.arimadb.expression.plan.SortKey;
import io.arimadb.expression.type.ComparisonOperator;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.ColumnFilter;
import io.arimadb.storage.KeyBounds;
import io.arimadb.storage.KeyCodec;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.RankRange;
import io.arimadb.storage.TableSchema;
import io.arimadb.storage.block.BlockCursor;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Checks a primary key on the workers. The added blocks that may share a key with another, and the stored rows within their bounds, are
 * exchanged by key and counted. A sorted file that continues a table needs no exchange.
 *
 * @param boundsByBlock of the added blocks that are known not to repeat a key
 */
record DuplicateKeySearch(
        KeyEncoder encoder,
        Map<BlockId, KeyBounds> boundsByBlock,
        Function<String, MemoryBudget.Reservation> reservationFactory)
        implements KeySearch {
    /** A probe of one added key from the coordinator takes about as long as one core's scan of this many stored ones. */
    private static final int SCANNED_ROWS_PER_PROBE = 32;

    /** On a small cluster, the probes compete with other work for the same cores. */
    private static final int MIN_CORE_COUNT = 8;

    private static final SqlType BIGINT = SqlType.of(PgType.INT8);
    private static final BoundExpression KEY = new BoundExpression.InputColumn(0, BIGINT);
    private static final BoundExpression ONE = new BoundExpression.Constant(1L, BIGINT);

    /** The constant is the state of a partial count. */
    private static final List<Operator> REPEATED_KEYS = List.of(
            new Operator.Projection(List.of(KEY, ONE)),
            new Operator.Exchange(List.of(0)),
            new Operator.Aggregation(
                    List.of(0), List.of(new AggregateCall(AggregateCall.Kind.COUNT, 1, BIGINT)), /* isFinal= */ true),
            new Operator.Filter(new BoundExpression.Comparison(
                    new BoundExpression.InputColumn(1, BIGINT), ComparisonOperator.GREATER, ONE)));

    @Override
    public boolean checkBlocks(TableBlocks addedBlocks, TableBlocks storedBlocks) {
        List<KeyBounds> bounds = listBounds(addedBlocks);
        if (!isWorthwhile(bounds, addedBlocks, storedBlocks)) {
            return false;
        }
        List<KeyInput.Part> storedParts = listStoredParts(bounds, storedBlocks);
        OptionalLong key = findRepeatedKey(bounds, addedBlocks, hasRow(storedParts) ? storedParts : List.of());
        if (key.isPresent() && hasKey(addedBlocks, key.getAsLong())) {
            throw encoder.createViolation(key.getAsLong());
        }
        // A key that only stored rows repeat is no violation, but can hide one.
        return key.isEmpty();
    }

    /**
     * Returns true if no key occurs twice, and false if it has not searched. It does not search if a stored row is within the added blocks' bounds, as
     * a conflict is then likely.
     *
     * @param errorFactory creates the error for a key that the added blocks repeat
     */
    boolean proveUniqueness(
            TableBlocks addedBlocks, TableBlocks storedBlocks, LongFunction<ArimadbException> errorFactory) {
        List<KeyBounds> bounds = listBounds(addedBlocks);
        if (!isWorthwhile(bounds, addedBlocks, storedBlocks) || hasRow(listStoredParts(bounds, storedBlocks))) {
            return false;
        }
        findRepeatedKey(bounds, addedBlocks, List.of()).ifPresent(key -> {
            throw errorFactory.apply(key);
        });
        return true;
    }

    private List<KeyBounds> listBounds(TableBlocks addedBlocks) {
        return IntStream.range(0, addedBlocks.getBlockCount())
                .mapToObj(index ->
                        boundsByBlock.getOrDefault(addedBlocks.getBlock(index).id(), KeyBounds.ALL))
                .toList();
    }

    private static boolean isWorthwhile(List<KeyBounds> bounds, TableBlocks addedBlocks, TableBlocks storedBlocks) {
        long coreCount = storedBlocks.getClient().membership().getWorkers().stream()
                .filter(WorkerStatus::live)
                .mapToLong(WorkerStatus::coreCount)
                .sum();
        return !bounds.contains(KeyBounds.ALL)
                && storedBlocks.getStoredRowCount()
                        <= SCANNED_ROWS_PER_PROBE
                                * Math.max(MIN_CORE_COUNT, coreCount)
                                * addedBlocks.getStoredRowCount();
    }

    private List<KeyInput.Part> listStoredParts(List<KeyBounds> bounds, TableBlocks storedBlocks) {
        List<ColumnFilter> filters = createFilters(bounds);
        return IntStream.range(0, storedBlocks.getBlockCount())
                .mapToObj(index -> new KeyInput.Part(storedBlocks, index, filters))
                .toList();
    }

    private OptionalLong findRepeatedKey(
            List<KeyBounds> bounds, TableBlocks addedBlocks, List<KeyInput.Part> storedParts) {
        List<KeyInput.Part> parts = new ArrayList<>(storedParts);
        (storedParts.isEmpty() ? KeyBounds.findOverlappingIndexes(bounds) : IntStream.range(0, bounds.size()))
                .forEach(index -> parts.add(new KeyInput.Part(addedBlocks, index, List.of())));
        return findKey(parts, REPEATED_KEYS, LongStream::min);
    }

    /** Stops at the first row, and starts with the newest blocks, which corrections most often concern. */
    private boolean hasRow(List<KeyInput.Part> parts) {
        return findKey(parts.reversed(), List.of(), LongStream::findFirst).isPresent();
    }

    private boolean hasKey(TableBlocks blocks, long key) {
        List<KeyInput.Part> parts = IntStream.range(0, blocks.getBlockCount())
                .filter(index -> blocks.getBlock(index).keyRange().contains(key))
                .mapToObj(index -> new KeyInput.Part(blocks, index, List.of()))
                .toList();
        Operator filter = new Operator.Filter(new BoundExpression.Comparison(
                KEY, ComparisonOperator.EQUAL, new BoundExpression.Constant(key, BIGINT)));
        return findKey(parts, List.of(filter), LongStream::findFirst).isPresent();
    }

    /** Returns filters that pass every key within {@code bounds}. */
    private List<ColumnFilter> createFilters(List<KeyBounds> bounds) {
        TableSchema schema = encoder.table().schema();
        KeyCodec codec = schema.getKeyCodec();
        return List.of(
                createFilter(
                        schema.timeColumnIndex(),
                        bounds.stream()
                                .map(block -> block.getTimes(codec))
                                .map(times -> new KeyRange(times.firstTime(), times.lastTime()))),
                createFilter(
                        BlockCursor.ORDINAL_COLUMN,
                        bounds.stream()
                                .map(block -> block.getOrdinals(codec))
                                .map(ordinals -> new KeyRange(ordinals.firstRank(), ordinals.lastRank()))));
    }

    /** Each range of a filter costs a pass over a batch, so there are few. */
    private static ColumnFilter createFilter(int columnIndex, Stream<KeyRange> ranges) {
        return new ColumnFilter(
                columnIndex,
                Lists.transform(
                        new KeyRangeSet(ranges.toList()).coarsen(4).ranges(),
                        range -> new RankRange(range.firstKey(), range.lastKey())),
                /* matchesNull= */ false);
    }

    /** Applies {@code operators} to the keys of {@code parts}, and {@code selector} to the least result of each task. */
    private OptionalLong findKey(
            List<KeyInput.Part> parts, List<Operator> operators, Function<LongStream, OptionalLong> selector) {
        if (parts.isEmpty()) {
            return OptionalLong.empty();
        }
        KeyInput input = new KeyInput(parts);
        List<Operator> leastKeys = new ArrayList<>(operators);
        leastKeys.add(new Operator.TopRows(
                List.of(new SortKey(0, /* isDescending= */ false, /* hasNullsFirst= */ false)), 1));
        try (PipelineRun run = new PipelineRun(
                        parts.getFirst().table().getClient(),
                        parts.getFirst().table().getClusterVersion(),
                        _ -> input,
                        input.countRows(),
                        List.of(),
                        ZoneOffset.UTC,
                        reservationFactory);
                ResultReader reader = run.readRows(Pipeline.create(leastKeys, List.of(KEY)))) {
            return selector.apply(Stream.generate(reader::readBatch)
                    .takeWhile(Objects::nonNull)
                    .flatMapToLong(keys -> Arrays.stream(keys.getColumn(0).copyLongs())));
        }
    }
}
