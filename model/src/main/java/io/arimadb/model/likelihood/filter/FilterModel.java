package io.arimadb.model.likelihood.filter;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Doubles;
import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.ExpandedModel;
import io.arimadb.model.likelihood.LikelihoodSpec;
import java.util.function.Supplier;
import org.apache.commons.numbers.core.DD;

/** One coefficient vector of a likelihood, in the arithmetic in which it is filtered. */
final class FilterModel {
    final LikelihoodSpec spec;
    final ExpandedModel expanded;
    final Precision precision;
    final FilterShape shape;
    private final Supplier<StationaryCovariance> stationaryCovariance;

    FilterModel(LikelihoodSpec spec, DD[] coefficients, Precision precision) {
        this.spec = spec;
        this.precision = precision;
        expanded = new ExpandedModel(spec.order(), coefficients);
        shape = FilterShape.of(spec.order());
        stationaryCovariance = Suppliers.memoize(() -> new StationaryCovariance(expanded));
    }

    int getCoefficientCount() {
        return expanded.getCoefficients().length;
    }

    StationaryCovariance getStationaryCovariance() {
        return stationaryCovariance.get();
    }

    /** Returns {@link FilterBuffers#weights}. */
    double[] encodeWeights() {
        return Doubles.concat(
                precision.encodeNumbers(expanded.getArWeights()),
                precision.encodeNumbers(expanded.getIntegratedArWeights()),
                precision.encodeNumbers(expanded.getMaWeights()));
    }

    /**
     * Returns the weights in the state of the row {@code lag + 1} rows back, if it enters only through the differences of later
     * rows.
     */
    DD[] computeDifferenceResponse(int lag) {
        DD[] differencing = expanded.getDifferencingWeights();
        DD[] arWeights = expanded.getArWeights();
        DD[] response = Matrices.copyFrom(differencing, lag);
        for (int index = 0; index + lag < differencing.length; index++) {
            DD weight = differencing[index + lag];
            for (int i = 0; i < shape.arLag() && !weight.isZero(); i++) {
                response[index + 1 + i] = response[index + 1 + i].subtract(weight.multiply(arWeights[i]));
            }
        }
        return response;
    }

    /** Returns the differenced and centered {@code values}, which are fewer by the order's differencing lag. */
    DD[] differenceValues(double[] values) {
        DD[] differences = DoubleDoubles.fromDoubles(values);
        int count = values.length;
        for (int period : spec.order().listDifferencePeriods()) {
            count -= period;
            for (int i = 0; i < count; i++) {
                differences[i] = differences[i + period].subtract(differences[i]);
            }
        }
        DD[] centered = new DD[count];
        for (int i = 0; i < count; i++) {
            centered[i] = differences[i].subtract(expanded.getMean());
        }
        return centered;
    }
}
