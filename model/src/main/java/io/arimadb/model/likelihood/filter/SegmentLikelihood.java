package io.arimadb.model.likelihood.filter;

import com.google.common.collect.Lists;
import com.google.common.primitives.ImmutableDoubleArray;
import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.iteration.PassListener;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.Likelihood;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.likelihood.LikelihoodSums;
import io.arimadb.model.series.ChunkedSeries;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.commons.numbers.core.DD;

/**
 * Evaluates the likelihood of a plain order on many complete segments, such as pooled series, in one pass of the kernels of a sum of
 * squares. One chunk evaluates a whole segment, so there is no boundary to check, however slow the roots are (journal/pooled-fits.md).
 */
public final class SegmentLikelihood implements Likelihood {
    /** Shorter segments cost more in objects and matrices than the row filter does. */
    private static final int MIN_MEAN_SEGMENT_LENGTH = 512;

    private static final int MAX_DEGREE = 8;

    private final ChunkedSeries series;
    private final LikelihoodSpec spec;
    private final SegmentLengths lengths;
    private final Likelihood general;
    private final PassListener listener;

    private SegmentLikelihood(
            ChunkedSeries series,
            LikelihoodSpec spec,
            SegmentLengths lengths,
            Likelihood general,
            PassListener listener) {
        this.series = series;
        this.spec = spec;
        this.lengths = lengths;
        this.general = general;
        this.listener = listener;
    }

    /** Returns {@code general} unless the order and the series are of that kind. It also serves where doubles do not suffice. */
    public static Likelihood wrapIfSupported(
            ChunkedSeries series, LikelihoodSpec spec, Likelihood general, PassListener listener) {
        if (spec.order().isSeasonal()
                || Math.max(spec.order().getArLag(), spec.order().getMaLag()) > MAX_DEGREE) {
            return general;
        }
        long maxCount = series.getRowCount() / series.getChunkCount() / MIN_MEAN_SEGMENT_LENGTH;
        return SegmentLengthTask.findShortSegments(series)
                .filter(lengths -> lengths.maxMissingCount() == 0 && lengths.maxCount() <= maxCount)
                .<Likelihood>map(lengths -> new SegmentLikelihood(series, spec, lengths, general, listener))
                .orElse(general);
    }

    @Override
    public List<LikelihoodSums> evaluateAll(List<DD[]> candidates, Precision minPrecision) {
        if (candidates.stream().anyMatch(coefficients -> needsCompensation(coefficients, minPrecision))) {
            return general.evaluateAll(candidates, minPrecision);
        }
        SegmentTask task = new SegmentTask(
                spec,
                Lists.transform(
                        candidates,
                        coefficients -> ImmutableDoubleArray.copyOf(DoubleDoubles.getHighParts(coefficients))),
                lengths.getHistoryLength(),
                lengths.maxCount(),
                series.getRowCount());
        double[] totals = series.runTask(task, List.of()).sums();
        List<LikelihoodSums> results = IntStream.range(0, candidates.size())
                .mapToObj(index -> task.unpackSums(totals, index))
                .toList();
        listener.onPass(results.getFirst().sse().hi(), 0);
        return results;
    }

    private boolean needsCompensation(DD[] coefficients, Precision minPrecision) {
        return new Conditioning(spec.order(), coefficients, lengths.maxLength()).raisePrecision(minPrecision)
                == Precision.COMPENSATED;
    }
}
