package io.arimadb.benchmarks.search;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import com.google.common.collect.MoreCollectors;
import com.google.gson.Gson;
import io.arimadb.model.FitOptions;
import io.arimadb.model.OrderList;
import io.arimadb.model.estimator.Estimator;
import io.arimadb.model.generator.SeriesGenerator;
import io.arimadb.model.generator.SeriesSpec;
import io.arimadb.model.series.ChunkBoundaries;
import io.arimadb.model.series.LocalSeries;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Regenerates a series in this process, at 8 bytes of memory a row, and fits it as {@code fit --sequential} does. */
@Command(name = "sequential", description = "Times the sequential fit, and checks a cluster's models against it.")
public final class SequentialBenchmark implements Callable<Integer> {
    /** The content of {@code --models-file}. */
    record SavedModels(List<ModelRow> models) {}

    @Mixin
    private SeriesOptions series = new SeriesOptions();

    @Option(names = "--models-file", description = "The models that 'bench search' saved for the same series.")
    private @Nullable Path modelsFile;

    @Option(names = "--parallel-orders", description = "Give each order its own thread.")
    private boolean fitsOrdersInParallel;

    @Override
    public Integer call() throws IOException {
        SavedModels saved = modelsFile == null
                ? new SavedModels(List.of())
                : new Gson().fromJson(Files.readString(modelsFile), SavedModels.class);
        List<ModelRow> models = saved.models();
        String orders = series.orders == null && modelsFile != null
                ? ModelRow.listOrders(models)
                : series.drawOrders(new SplittableRandom(series.seed));
        fitModels(series.createSpec(0), orders, fitsOrdersInParallel, reference -> {
            if (modelsFile != null) {
                compareModel(reference, models);
            }
        });
        return 0;
    }

    /** Passes each model to {@code consumer} when its fit ends, which can take minutes. */
    static void fitModels(SeriesSpec spec, String orders, boolean isParallel, Consumer<ModelRow> consumer) {
        try (Arena arena = Arena.ofShared()) {
            MemorySegment values = generateValues(spec, arena);
            Stopwatch stopwatch = Stopwatch.createStarted();
            LongUnaryOperator keys = row -> row * spec.getKeyStep();
            LocalSeries chunks = LocalSeries.ofChunks(
                    values,
                    ChunkBoundaries.of(keys, spec.rowCount(), ChunkBoundaries.DEFAULT_CHUNK_ROWS)
                            .countRows(keys, spec.rowCount()));
            Estimator estimator = new Estimator(FitOptions.DEFAULT);
            StreamSupport.stream(OrderList.parse(orders).spliterator(), isParallel)
                    .map(order -> ModelRow.fromModel(estimator.fitOrderSequentially(values, chunks, order)))
                    .forEach(consumer);
            System.out.printf("sequential fit: %.3f s%n", stopwatch.elapsed().toNanos() / 1e9);
        }
    }

    /** Throws unless {@code clusterModels} has a match for {@code reference}. */
    static void compareModel(ModelRow reference, List<ModelRow> clusterModels) {
        ModelRow model = clusterModels.stream()
                .filter(candidate -> candidate.model().equals(reference.model()))
                .collect(MoreCollectors.onlyElement());
        double error = model.computeRelativeError(reference);
        System.out.printf("%s: relative error %.1e%n", model.model(), error);
        checkState(error <= ModelRow.MAX_RELATIVE_ERROR, "%s differs from the sequential fit %s", model, reference);
    }

    private static MemorySegment generateValues(SeriesSpec spec, Arena arena) {
        MemorySegment values = arena.allocate(ValueLayout.JAVA_DOUBLE, spec.rowCount());
        SeriesGenerator generator = new SeriesGenerator(spec);
        double[] buffer = new double[1 << 18];
        for (long row = 0; row < spec.rowCount(); row += buffer.length) {
            int count = (int) Math.min(buffer.length, spec.rowCount() - row);
            generator.generateValues(buffer, count);
            MemorySegment.copy(buffer, 0, values, ValueLayout.JAVA_DOUBLE, row * Double.BYTES, count);
        }
        return values;
    }
}
