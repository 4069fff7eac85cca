package io.arimadb.model.diagnostics;

import static io.arimadb.model.FitAssertions.fitSequential;
import static io.arimadb.model.TestSeries.simulateAr1;
import static io.arimadb.model.TestSeries.simulateArma22;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.arimadb.model.FittedModel;
import io.arimadb.model.Oracle;
import io.arimadb.model.Order;
import io.arimadb.model.series.LocalSeries;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.assertj.core.util.DoubleComparator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiagnosticsTest {
    @ParameterizedTest
    @CsvSource({"120, 7", "6000, 1", "6000, 7", "6000, 2000"})
    void residualAcfMatchesItsDefinition(int rowCount, int chunkCount) {
        String order = "(2,1,1)(1,0,1)[4]";
        double[] values = simulateAr1(rowCount, 1);
        FittedModel model = fitSequential(values, order);
        double[] residuals = Arrays.stream(new Oracle(values, order).computeResiduals(model.coefficients()))
                .skip(model.order().getArLag())
                .toArray();

        assertThat(Correlogram.ofResiduals(model, LocalSeries.of(values, chunkCount), 40))
                .hasSize(40)
                .allSatisfy(lag -> assertThat(lag.acf())
                        .isCloseTo(sumProducts(residuals, lag.lag()) / sumProducts(residuals, 0), within(1e-10)));
    }

    @Test
    void ljungBoxRejectsOnlyTheMisspecifiedOrder() {
        double[] values = simulateArma22(20_000, 2);
        LocalSeries series = LocalSeries.of(values, 5);
        List<CorrelogramLag> lags = Correlogram.ofResiduals(fitSequential(values, "(2,0,2)"), series, 20);
        assertThat(lags.get(3).pValue()).isNaN();
        assertThat(lags.getLast().degreesOfFreedom()).isEqualTo(16);
        assertThat(lags.getLast().pValue()).isGreaterThan(0.01);
        assertThat(Correlogram.ofResiduals(fitSequential(values, "(1,0,0)"), series, 20)
                        .getLast()
                        .pValue())
                .isLessThan(1e-9);
    }

    @Test
    void rejectsLagsThatTheSeriesDoesNotDetermine() {
        LocalSeries series = LocalSeries.of(new double[50], 2);
        Order order = Order.of(0, 0, 0);
        assertThatThrownBy(() -> Correlogram.ofSeries(series, order, 10)).hasMessageContaining("constant");
        assertThatThrownBy(() -> Correlogram.ofSeries(series, order, 50)).hasMessageContaining("too few rows");
        assertThatThrownBy(() -> Correlogram.ofSeries(series, order, 4097)).hasMessageContaining("max_lag is 4097");
    }

    @Test
    void findsTheRootsOfEachFactor() {
        double[] coefficients = {1, -0.5, -0.75, 0.125, 0.8};
        double[] none = {};
        FittedModel model =
                new FittedModel(Order.parse("(2,0,2)(0,0,1)[7]"), coefficients, none, 100, 1, false, 0, 0, none, none);
        assertThat(Roots.compute(model))
                .usingRecursiveComparison()
                .withComparatorForType(new DoubleComparator(1e-12), Double.class)
                .isEqualTo(List.of(
                        new Root("ar", 1, 1, -1, Math.sqrt(2)),
                        new Root("ar", 1, 1, 1, Math.sqrt(2)),
                        new Root("ma", 1, 2, 0, 2),
                        new Root("ma", 1, 4, 0, 4),
                        new Root("ma", 7, -1.25, 0, 1.25)));
    }

    private static double sumProducts(double[] values, int lag) {
        double mean = Arrays.stream(values).average().orElseThrow();
        return IntStream.range(lag, values.length)
                .mapToDouble(t -> (values[t] - mean) * (values[t - lag] - mean))
                .sum();
    }
}
