package io.arimadb.model.start;

import com.google.common.base.Suppliers;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.FilterEnergies;
import io.arimadb.model.summary.Differencing;
import io.arimadb.model.summary.FirstLevelSums;
import io.arimadb.model.summary.SeriesSummary;
import java.util.function.Supplier;

/**
 * What the {@link ModalForm} reads of a series.
 *
 * @param summary gives the center, the sum and the first and last values
 * @param products the lagged products minus {@code omittedProduct}
 * @param energies those of {@code products}, computed on demand
 * @param omittedProduct 0, except for an {@link IntegratedSeries}
 */
record ModalStatistics(
        SeriesSummary summary, double[] products, Supplier<FilterEnergies> energies, double omittedProduct) {
    static ModalStatistics of(ChunkedSeries series, Differencing differencing, int lagCount) {
        SeriesSummary summary = SeriesSummary.of(series, differencing, lagCount);
        return new ModalStatistics(
                summary,
                summary.getProducts(),
                Suppliers.memoize(() -> FirstLevelSums.getEnergies(series, differencing)),
                0);
    }
}
