package io.arimadb.model.likelihood.filter;

import io.arimadb.model.DoubleDoubles;
import org.apache.commons.numbers.core.DD;
import org.jspecify.annotations.Nullable;

/** Accumulates the derivatives of the SSE or of the log determinant by the parts of an expanded model. */
final class WeightGradient {
    final DD[] byAr;
    final DD[] byIntegratedAr;
    final DD[] byMa;
    DD byMean = DD.ZERO;
    private DD @Nullable [][] byStationaryCovariance;

    WeightGradient(int size) {
        byAr = DoubleDoubles.createZeros(size);
        byIntegratedAr = DoubleDoubles.createZeros(size);
        byMa = DoubleDoubles.createZeros(size);
    }

    void addCovarianceDerivative(DD[][] derivative) {
        byStationaryCovariance =
                byStationaryCovariance == null ? derivative : Matrices.add(byStationaryCovariance, derivative);
    }

    DD[] toCoefficientGradient(FilterModel model) {
        DD[] totalByAr = byAr.clone();
        DD[] totalByMa = byMa.clone();
        if (byStationaryCovariance != null) {
            model.getStationaryCovariance().addGradient(byStationaryCovariance, totalByAr, totalByMa);
        }
        return model.expanded.toCoefficientGradient(totalByAr, byIntegratedAr, totalByMa, byMean);
    }
}
