package io.arimadb.benchmarks.storage;

import io.arimadb.model.generator.SeriesGenerator;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Param;

/** Sequential generation of a series. */
@SuppressWarnings("NullAway.Init")
public class GeneratorBenchmark extends RowBenchmark {
    @Param
    public SeriesShape shape;

    private final double[] values = new double[10_000];

    @Benchmark
    public void generateValues() {
        SeriesGenerator generator = new SeriesGenerator(shape.createSpec(SeriesShape.BLOCK_ROW_COUNT));
        for (int row = 0; row < SeriesShape.BLOCK_ROW_COUNT; row += values.length) {
            generator.generateValues(values, values.length);
        }
    }
}
