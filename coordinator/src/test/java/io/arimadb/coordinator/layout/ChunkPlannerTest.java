package io.arimadb.coordinator.layout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.coordinator.chunk.CountedInterval;
import io.arimadb.model.series.ChunkBoundaries;
import io.arimadb.rpc.chunk.ChunkMessages;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import java.math.BigInteger;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class ChunkPlannerTest {
    @Property(seed = "1", tries = 400)
    void freshAndUpdatedPlansEqualTheDefinition(@ForAll long seed, @ForAll @IntRange(min = 1, max = 80) int chunkRows) {
        var random = new Random(seed);
        long[] keys = generateKeys(random);
        var plan = createPlanner(keys, chunkRows).updatePlan(ChunkPlanner.EMPTY_PLAN, KeyRangeSet.ALL);
        assertThat(plan).isEqualTo(halve(KeyRange.ALL, keys, chunkRows));

        long pivot = keys[random.nextInt(keys.length)];
        var deleted = random.nextBoolean() ? new KeyRange(pivot, Long.MAX_VALUE) : new KeyRange(pivot, pivot);
        long[] added = generateKeys(random);
        long[] newKeys = LongStream.concat(
                        LongStream.of(keys).filter(key -> !deleted.contains(key)), LongStream.of(added))
                .toArray();
        var changed = new KeyRangeSet(Stream.concat(
                        Stream.of(deleted), LongStream.of(added).mapToObj(key -> new KeyRange(key, key)))
                .toList());
        assertThat(createPlanner(newKeys, chunkRows).updatePlan(plan, changed))
                .isEqualTo(halve(KeyRange.ALL, newKeys, chunkRows));
    }

    @Example
    void tenBillionRowsFitTheDefaultChunkSizeButNotASmallOne() {
        long rowCount = 10_000_000_000L;
        KeyRange keys = new KeyRange(0, rowCount - 1);
        IntFunction<List<CountedInterval>> planner = chunkRows -> new ChunkPlanner(
                        chunkRows,
                        keys,
                        rowCount,
                        grids -> ChunkMessages.listIntervals(grids).stream()
                                .mapToLong(range -> range.intersect(keys)
                                        .map(part -> part.lastKey() - part.firstKey() + 1)
                                        .orElse(0L))
                                .toArray())
                .updatePlan(ChunkPlanner.EMPTY_PLAN, KeyRangeSet.ALL);

        assertThat(planner.apply(ChunkBoundaries.DEFAULT_CHUNK_ROWS))
                .filteredOn(interval -> interval.rowCount() > 0)
                .hasSize(9537);
        assertThatThrownBy(() -> planner.apply(65_536)).hasMessageContaining("--chunk-rows 76294 or more");
    }

    private static long[] generateKeys(Random random) {
        int count = 1 + random.nextInt(150);
        long origin = random.nextLong() >> random.nextInt(64);
        return switch (random.nextInt(4)) {
            case 0 -> random.longs(count).toArray();
            case 1 -> random.longs(count, -20, 20).toArray();
            case 2 ->
                LongStream.range(0, count).map(index -> origin + 1800 * index).toArray();
            default ->
                LongStream.concat(LongStream.of(Long.MIN_VALUE, Long.MAX_VALUE), LongStream.range(0, count))
                        .toArray();
        };
    }

    private static ChunkPlanner createPlanner(long[] keys, int chunkRows) {
        var extent = LongStream.of(keys).summaryStatistics();
        return new ChunkPlanner(
                chunkRows,
                new KeyRange(extent.getMin(), extent.getMax()),
                keys.length,
                grids -> ChunkMessages.listIntervals(grids).stream()
                        .mapToLong(range ->
                                LongStream.of(keys).filter(range::contains).count())
                        .toArray());
    }

    private static List<CountedInterval> halve(KeyRange range, long[] keys, int chunkRows) {
        long[] inside = LongStream.of(keys).filter(range::contains).toArray();
        if (inside.length <= chunkRows || range.firstKey() == range.lastKey()) {
            return List.of(new CountedInterval(range, inside.length));
        }
        long middle = BigInteger.valueOf(range.firstKey())
                .add(BigInteger.valueOf(range.lastKey()))
                .shiftRight(1)
                .longValueExact();
        return Stream.of(new KeyRange(range.firstKey(), middle), new KeyRange(middle + 1, range.lastKey()))
                .flatMap(half -> halve(half, inside, chunkRows).stream())
                .toList();
    }
}
