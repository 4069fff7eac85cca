package io.arimadb.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SeriesDictionaryTest {
    @Test
    void idsKeepTheirOrdinalsWhileSegmentsMerge() {
        Random random = new Random(1);
        Set<String> expectedIds = new LinkedHashSet<>();
        SeriesDictionary series = SeriesDictionary.EMPTY;
        for (int batch = 0; batch < 300; batch++) {
            List<String> ids = random.ints(random.nextInt(60), 0, 9000)
                    .distinct()
                    .mapToObj(id -> "mètre " + id)
                    .toList();
            expectedIds.addAll(ids);
            series = addIds(series, ids);
        }

        assertThat(series.size()).isEqualTo(expectedIds.size());
        int ordinal = 0;
        for (String id : expectedIds) {
            assertThat(series.findOrdinal(id)).isEqualTo(ordinal);
            assertThat(series.findOrdinal(id, ordinal + random.nextInt(2))).isEqualTo(ordinal);
            assertThat(series.getId(ordinal++, ColumnType.TEXT)).isEqualTo(id);
        }
        assertThat(series.findOrdinal("")).isEqualTo(SeriesDictionary.NOT_FOUND);
        assertThat(series).isEqualTo(addIds(SeriesDictionary.EMPTY, List.copyOf(expectedIds)));
    }

    @Test
    void sortsIntegersByValue() {
        SeriesDictionary series = addIds(SeriesDictionary.EMPTY, List.of(256L, Long.MIN_VALUE, 3L, -1L));

        assertThat(series.streamOrdinalsById()).containsExactly(1, 3, 2, 0);
        assertThat(series.getId(3, ColumnType.BIGINT)).isEqualTo(-1L);
    }

    @Test
    void sortsTheIdsOfAllSegments() {
        List<Long> ids = new Random(1).longs(5000).boxed().toList();
        SeriesDictionary series = SeriesDictionary.EMPTY;
        for (List<Long> part : Lists.partition(ids, 333)) {
            series = addIds(series, part);
        }

        assertThat(series.getSegments()).hasSizeGreaterThan(1);
        assertThat(series.streamOrdinalsById().mapToObj(ids::get))
                .isEqualTo(ids.stream().sorted().toList());
    }

    @Test
    void concurrentSortsShareTheirMemory() {
        int idCount = 200_000;
        SeriesDictionary series = addIds(
                SeriesDictionary.EMPTY, new Random(1).longs(idCount).boxed().toList());
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        IntStream firstStream = series.streamOrdinalsById();

        long startBytes = threads.getCurrentThreadAllocatedBytes();
        long sum = series.streamOrdinalsById().asLongStream().sum();

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(2L * idCount);
        assertThat(firstStream.asLongStream().sum()).isEqualTo(sum).isEqualTo(idCount * (idCount - 1L) / 2);
    }

    @Test
    void overheadIsAtMostTwentyBytesForEachId() {
        SeriesDictionary series = addIds(
                SeriesDictionary.EMPTY,
                LongStream.rangeClosed(0, 1 << 16).boxed().toList());

        assertThat(series.getHeapBytes()).isLessThanOrEqualTo((Long.BYTES + 20L) * series.size());
    }

    private static SeriesDictionary addIds(SeriesDictionary series, List<?> ids) {
        return series.plus(Lists.transform(ids, SeriesDictionary::encodeId));
    }
}
