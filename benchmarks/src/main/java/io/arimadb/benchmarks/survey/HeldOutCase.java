package io.arimadb.benchmarks.survey;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import com.google.common.primitives.Ints;
import io.arimadb.common.ArimadbException;
import io.arimadb.model.FitListener;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.model.forecast.Forecaster;
import io.arimadb.model.gaps.RowOptions;
import io.arimadb.model.readings.OnDuplicate;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.readings.SeriesColumns;
import io.arimadb.model.search.FitResult;
import io.arimadb.model.search.SearchResources;
import io.arimadb.model.search.SearchSpec;
import io.arimadb.model.search.ShortSearch;
import io.arimadb.model.selection.OrderSelector;
import io.arimadb.testing.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One of R's series, cut at a forecast origin.
 *
 * @param period 1 if the series is not quarterly or monthly
 * @param peerError the mean absolute error of {@code auto.arima} on {@code heldOutValues}
 */
record HeldOutCase(int period, double peerError, double[] trainingValues, double[] heldOutValues) {
    /** Runs R. Origin {@code i} is {@code i} horizons before the end of a series. */
    static List<HeldOutCase> loadCases(List<String> packages, List<Integer> origins, int processCount)
            throws IOException {
        Path script = Files.createTempFile("arimadb-rank-", ".R");
        try {
            Files.write(script, Resources.toByteArray(Resources.getResource(HeldOutCase.class, "auto-arima.R")));
            List<String> command = new ArrayList<>(
                    List.of("Rscript", script.toString(), Joiner.on(',').join(origins)));
            command.addAll(packages);
            return Programs.run(Map.of("MC_CORES", Integer.toString(processCount)), command)
                    .checkSuccess()
                    .lines()
                    .map(HeldOutCase::parseLine)
                    .toList();
        } finally {
            Files.delete(script);
        }
    }

    String getOrders() {
        return period == 1 ? "(0..5,0..2,0..5)" : "(0..2,0..1,0..2)(0..1,0..1,0..1)[" + period + "]";
    }

    /** Returns the best model of a search with automatic orders. The times are months, unless the period is 1. */
    FittedModel fitAutomaticModel() {
        long[] keys = LongStream.range(0, trainingValues.length)
                .map(row -> period == 1
                        ? row
                        : LocalDate.EPOCH.plusMonths(12 * row / period).toEpochDay())
                .toArray();
        RowOptions rowOptions = new RowOptions(Long.MIN_VALUE, Long.MAX_VALUE, OnDuplicate.ERROR, OnGap.DEFAULT);
        ShortSearch unresolved = new ShortSearch(
                new Readings(keys, trainingValues, keys.length),
                new SeriesColumns(
                        period == 1 ? SeriesColumns.KeyType.INTEGER : SeriesColumns.KeyType.DATE,
                        Long::toString,
                        List.of()),
                new SearchSpec(List.of(OrderSelector.PLAIN_ORDER), List.of(rowOptions), FitOptions.DEFAULT, null, true),
                SearchResources.UNLIMITED);
        ShortSearch search = unresolved.withChoice(unresolved.chooseOrders());
        List<@Nullable FitResult> results = new ArrayList<>();
        for (Order order : search.getOrders()) {
            try {
                results.add(
                        search.estimateOrder(results.size(), FitListener.NONE).result());
            } catch (ArimadbException e) {
                System.out.printf("Not ranked: %s on %d rows: %s%n", order, keys.length, e.getMessage());
                results.add(null);
            }
        }
        return requireNonNull(results.get(Ints.indexOf(FitResult.computeRanks(results), 1)))
                .model();
    }

    /** Returns the mean absolute error of {@code model} divided by that of {@code auto.arima}. */
    double computeErrorRatio(FittedModel model) {
        return Forecaster.forecast(model, heldOutValues.length, 0.95).stream()
                        .mapToDouble(step -> Math.abs(step.forecast() - heldOutValues[step.step() - 1]))
                        .average()
                        .orElseThrow()
                / peerError;
    }

    private static HeldOutCase parseLine(String line) {
        double[] fields = Splitter.on(',')
                .splitToStream(line)
                .skip(1)
                .mapToDouble(Double::parseDouble)
                .toArray();
        int originIndex = fields.length - (int) fields[1];
        return new HeldOutCase(
                (int) fields[0],
                fields[2],
                Arrays.copyOfRange(fields, 3, originIndex),
                Arrays.copyOfRange(fields, originIndex, fields.length));
    }
}
