package io.arimadb.model.likelihood.filter;

import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.Order;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.StatisticKey;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import org.apache.commons.numbers.core.DD;

/** Keeps the latest bases, which depend only on the coefficients, for the other chunks of a pass, if the chunks have a cache. Thread-safe. */
final class BasisCache {
    /** A pass that several searches share has up to 24 orders. */
    private static final int MAX_BASIS_COUNT = 32;

    private final SequencedMap<Key, ResidualBasis> bases = new LinkedHashMap<>(2 * MAX_BASIS_COUNT, 0.75f, true);

    private record SharedKey() implements StatisticKey {
        @Override
        public long estimateBytes() {
            return (long) MAX_BASIS_COUNT * ResidualBasis.MAX_DOUBLE_COUNT * Double.BYTES;
        }

        @Override
        public boolean isSharedByChunks() {
            return true;
        }
    }

    private record Key(Order order, List<DD> coefficients, long seriesRowCount, EstimatorVersion version) {}

    private BasisCache() {}

    static BasisCache of(ChunkValues chunk) {
        return chunk.memoize(new SharedKey(), BasisCache.class, BasisCache::new);
    }

    /** As {@link ResidualBasis#of}. Concurrent callers may each compute it. */
    Optional<ResidualBasis> findBasis(FilterModel model, long seriesRowCount, EstimatorVersion version) {
        Key key = new Key(model.spec.order(), List.of(model.expanded.getCoefficients()), seriesRowCount, version);
        return findCached(key)
                .or(() -> ResidualBasis.of(model, seriesRowCount, version).map(basis -> addBasis(key, basis)));
    }

    private synchronized Optional<ResidualBasis> findCached(Key key) {
        return Optional.ofNullable(bases.get(key));
    }

    private synchronized ResidualBasis addBasis(Key key, ResidualBasis basis) {
        bases.put(key, basis);
        if (bases.size() > MAX_BASIS_COUNT) {
            bases.pollFirstEntry();
        }
        return basis;
    }
}
