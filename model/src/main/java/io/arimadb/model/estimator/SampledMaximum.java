package io.arimadb.model.estimator;

import com.google.common.collect.Lists;
import com.google.common.primitives.ImmutableDoubleArray;
import io.arimadb.model.Order;
import io.arimadb.model.likelihood.LikelihoodSums;
import io.arimadb.model.likelihood.sample.GapCorrection;
import io.arimadb.model.likelihood.sample.GapSample;
import io.arimadb.model.likelihood.sample.SampleTask.Candidate;
import io.arimadb.model.optimizer.Quadratic;
import io.arimadb.model.optimizer.Surrogate;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.start.Start;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The maximum of an order's likelihood according to the filled summary and a {@link GapSample}.
 *
 * @param expansion of the generalized sum of squares at {@code point}
 * @param gain the log-likelihood that {@code point} gains over the filled minimum
 * @param error see {@link GapCorrection#estimateError}
 */
record SampledMaximum(double[] point, Quadratic expansion, double gain, double error) {
    /** Returns the maxima near {@code first} and {@code nested} from one task. They include that of {@code first}, unless there are none. */
    static Map<Order, SampledMaximum> findAll(ChunkedSeries series, FilledMinimum first, List<FilledMinimum> nested) {
        List<FilledMinimum> minima =
                Stream.concat(Stream.of(first), nested.stream()).toList();
        Map<Order, SampledMaximum> maxima = new HashMap<>();
        if (!GapSample.supportsFit(series, first.order())) {
            return maxima;
        }
        int count = first.order().getCoefficientCount();
        double mean = first.point().length > count ? first.getCoefficients()[count] : 0;
        List<GapCorrection> corrections = GapSample.estimateCorrections(
                        series, Lists.transform(minima, SampledMaximum::toCandidate), mean)
                .orElse(List.of());
        for (int i = 0; i < corrections.size(); i++) {
            FilledMinimum minimum = minima.get(i);
            findMaximum(minimum, corrections.get(i), series.getRowCount() - series.getFilledRowCount())
                    .ifPresent(maximum -> maxima.put(minimum.order(), maximum));
        }
        return maxima.containsKey(first.order()) ? maxima : Map.of();
    }

    private static Candidate toCandidate(FilledMinimum minimum) {
        return new Candidate(
                minimum.order(),
                ImmutableDoubleArray.copyOf(minimum.getCoefficients())
                        .subArray(0, minimum.order().getCoefficientCount()));
    }

    private static Optional<SampledMaximum> findMaximum(
            FilledMinimum minimum, GapCorrection correction, long readingCount) {
        Quadratic filled = minimum.expansion();
        LikelihoodSums sums = correction.correctSums(filled.preciseValue(), filled.preciseGradient(), readingCount);
        Quadratic start = Surrogate.expandSums(sums, filled);
        return Surrogate.findMinimum(minimum.summary(), minimum.transform(), minimum.point(), start)
                .map(end -> new SampledMaximum(
                        end.point(),
                        end.expansion(),
                        Start.computeGain(start.value(), end.expansion().value(), readingCount),
                        correction.estimateError(sums.getResidualVariance())));
    }
}
