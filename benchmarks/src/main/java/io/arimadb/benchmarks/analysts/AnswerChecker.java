package io.arimadb.benchmarks.analysts;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.arimadb.benchmarks.search.ModelRow;
import io.arimadb.benchmarks.search.SearchClient.SearchResult;
import io.arimadb.coordinator.layout.SeriesDescriptor;
import io.arimadb.model.FitOptions;
import io.arimadb.model.Order;
import io.arimadb.model.OrderList;
import io.arimadb.model.estimator.SequentialSeries;
import io.arimadb.model.gaps.RowOptions;
import io.arimadb.model.generator.SeriesSpec;
import io.arimadb.model.plan.PreparedSeries;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.series.ChunkBoundaries;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Checks every model of completed searches against the record of writes. */
final class AnswerChecker {
    private static final double MAX_STANDARD_ERRORS = 6;

    private record SnapshotFit(TrackedSeries series, long snapshotVersion, String order) {}

    private record SequentialFit(TrackedSeries series, int writeCount, String order) {
        ModelRow computeModel() {
            Readings readings = series.reproduceReadings(writeCount);
            Order parsedOrder = OrderList.parse(order).getFirst();
            RowOptions defaultOptions = SeriesDescriptor.of(
                            series.getDefinition().getTableName(), "value")
                    .resolveFor(parsedOrder)
                    .toRowOptions();
            PreparedSeries selected = PreparedSeries.create(readings, defaultOptions, Long::toString);
            ChunkBoundaries chunks = ChunkBoundaries.ofDefaultSize(readings.keys(), readings.count());
            return ModelRow.fromModel(new SequentialSeries(selected, chunks, FitOptions.DEFAULT).fitOrder(parsedOrder));
        }
    }

    private final LoadingCache<SequentialFit, ModelRow> sequentialModels =
            CacheBuilder.newBuilder().build(CacheLoader.from(SequentialFit::computeModel));
    private final Map<SnapshotFit, ModelRow> firstModels = new ConcurrentHashMap<>();
    private final Multiset<String> checkCounts = ConcurrentHashMultiset.create();
    private final Queue<String> violations = new ConcurrentLinkedQueue<>();

    void checkSearches(List<CompletedSearch> searches) {
        searches.parallelStream().forEach(search -> {
            SearchResult result = search.result();
            for (int i = 0; i < result.models().size(); i++) {
                checkSnapshot(search, result.models().get(i));
                checkDeterminism(search, result.models().get(i));
                checkTrueCoefficients(
                        search, result.models().get(i), result.standardErrors().get(i));
            }
        });
    }

    /** Returns the number of models that each kind of check has examined. */
    Multiset<String> getCheckCounts() {
        return checkCounts;
    }

    List<String> getViolations() {
        return List.copyOf(violations);
    }

    private void checkSnapshot(CompletedSearch search, ModelRow model) {
        List<SequentialFit> candidates = IntStream.rangeClosed(search.minWriteCount(), search.maxWriteCount())
                .filter(writeCount -> search.series().getRowCount(writeCount) == model.rowCount())
                .mapToObj(writeCount -> new SequentialFit(search.series(), writeCount, model.model()))
                .toList();
        recordCheck("row count", !candidates.isEmpty(), search, model);
        if (search.series().isReproducible()) {
            boolean matches = candidates.stream()
                    .map(sequentialModels::getUnchecked)
                    .anyMatch(reference -> model.computeRelativeError(reference) <= ModelRow.MAX_RELATIVE_ERROR);
            recordCheck("sequential fit", matches, search, model);
        }
    }

    private void checkDeterminism(CompletedSearch search, ModelRow model) {
        ModelRow firstModel = firstModels.putIfAbsent(
                new SnapshotFit(search.series(), search.result().snapshotVersion(), model.model()), model);
        if (firstModel != null) {
            recordCheck("identical bits", model.equals(firstModel), search, model);
        }
    }

    private void checkTrueCoefficients(CompletedSearch search, ModelRow model, List<Double> standardErrors) {
        SeriesSpec spec = search.series().getDefinition().createSpec();
        String trueOrder =
                "(%s,%s,%s)".formatted(spec.ar().size(), spec.d(), spec.ma().size());
        if (spec.shape() == SeriesSpec.Shape.ARIMA && model.model().equals(trueOrder)) {
            List<Double> expected =
                    Stream.concat(spec.ar().stream(), spec.ma().stream()).toList();
            boolean matches = IntStream.range(0, expected.size())
                    .allMatch(i -> Math.abs(model.estimates().get(i) - expected.get(i))
                            <= MAX_STANDARD_ERRORS * standardErrors.get(i));
            recordCheck("true coefficients", matches, search, model);
        }
    }

    private void recordCheck(String checkName, boolean hasPassed, CompletedSearch search, ModelRow model) {
        checkCounts.add(checkName);
        if (!hasPassed) {
            String table = search.series().getDefinition().getTableName();
            violations.add("check \"%s\" failed on %s after %s to %s writes: %s"
                    .formatted(checkName, table, search.minWriteCount(), search.maxWriteCount(), model));
        }
    }
}
