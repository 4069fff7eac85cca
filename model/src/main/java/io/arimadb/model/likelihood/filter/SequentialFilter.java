package io.arimadb.model.likelihood.filter;

import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.Likelihood;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.likelihood.LikelihoodSums;
import io.arimadb.model.likelihood.filter.FilterRows.Lanes;
import io.arimadb.model.series.ChunkedSeries;
import java.util.List;
import org.apache.commons.numbers.core.DD;

/** Evaluates the likelihood of any order with the scalar filter, on the calling thread. */
public final class SequentialFilter implements Likelihood {
    private final ChunkedSeries series;
    private final FilterRows rows;
    private final LikelihoodSpec spec;

    public SequentialFilter(ChunkedSeries series, LikelihoodSpec spec) {
        this.series = series;
        rows = FilterRows.of(series);
        this.spec = spec;
    }

    @Override
    public List<LikelihoodSums> evaluateAll(List<DD[]> candidates, Precision minPrecision) {
        return candidates.stream()
                .map(coefficients -> evaluate(coefficients, minPrecision))
                .toList();
    }

    @Override
    public LikelihoodSums evaluate(DD[] coefficients, Precision minPrecision) {
        return series.callWithMemory(
                "a row filter on the whole series",
                estimateBytes(),
                () -> computeAccurateSums(coefficients, minPrecision));
    }

    /** Allows for compensated arithmetic. */
    private long estimateBytes() {
        FilterShape shape = FilterShape.of(spec.order());
        long matrixDoubles = (long) FilterTask.DOUBLES_PER_OBJECT * shape.getSize() * (shape.getSize() + 1);
        return Double.BYTES
                * (Precision.COMPENSATED.getWidth() * LaneFilter.estimateNumberCount(shape, rows.getEndRow())
                        + FilterTask.MATRICES_PER_RANGE * matrixDoubles);
    }

    private LikelihoodSums computeAccurateSums(DD[] coefficients, Precision minPrecision) {
        Precision precision =
                new Conditioning(spec.order(), coefficients, rows.getEndRow()).raisePrecision(minPrecision);
        LikelihoodSums sums = computeSums(coefficients, precision);
        return Conditioning.exceedsRoundingLimit(sums) ? computeSums(coefficients, Precision.COMPENSATED) : sums;
    }

    LikelihoodSums computeSums(DD[] coefficients, Precision precision) {
        FilterModel model = new FilterModel(spec, coefficients, precision);
        return new LaneFilter(model, rows, new Lanes(0, 1, rows.getEndRow()))
                .computeSums(Boundary.createZero(model.shape.getSize()));
    }
}
