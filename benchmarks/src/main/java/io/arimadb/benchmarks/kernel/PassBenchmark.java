package io.arimadb.benchmarks.kernel;

import com.google.common.collect.Lists;
import io.arimadb.model.OrderList;
import io.arimadb.model.kernel.DerivativeOrder;
import io.arimadb.model.kernel.RecurrenceTask.Seeding;
import io.arimadb.model.series.ChunkOperations;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.TaskInput;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.infra.Blackhole;

/** One core's share of a pass of the usual search: SSE and gradient of twelve orders on 3e7 rows in main memory. */
@State(Scope.Thread)
@OutputTimeUnit(TimeUnit.MILLISECONDS)
public class PassBenchmark extends BenchmarkDefaults {
    private static final int CHUNK_COUNT = 29;

    private final List<ChunkValues> chunks = Stream.generate(() -> KernelInputs.createChunk(1 << 20))
            .limit(CHUNK_COUNT)
            .toList();
    private final List<TaskInput> seededInputs = createInputs(Seeding.CHUNKS);
    private final List<TaskInput> unseededInputs = createInputs(Seeding.NONE);

    @Benchmark
    public void runPass(Blackhole blackhole) {
        runBatches(List.of(seededInputs), blackhole);
    }

    @Benchmark
    public void runPassWithoutSharedScan(Blackhole blackhole) {
        runBatches(Lists.partition(seededInputs, 1), blackhole);
    }

    @Benchmark
    public void runPassWithoutSeeding(Blackhole blackhole) {
        runBatches(List.of(unseededInputs), blackhole);
    }

    private void runBatches(List<List<TaskInput>> batches, Blackhole blackhole) {
        for (List<TaskInput> batch : batches) {
            for (ChunkValues chunk : chunks) {
                blackhole.consume(ChunkOperations.execute(chunk, batch));
            }
        }
    }

    private static List<TaskInput> createInputs(Seeding seeding) {
        return OrderList.parse("(0..3,1,0..2)").stream()
                .map(order -> KernelInputs.createInput(order, DerivativeOrder.GRADIENT, seeding))
                .toList();
    }
}
