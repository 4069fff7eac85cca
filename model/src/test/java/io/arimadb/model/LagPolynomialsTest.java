package io.arimadb.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.hipparchus.complex.Complex;
import org.junit.jupiter.api.Test;

class LagPolynomialsTest {
    /** A series that holds its value has coefficients that are 0 or rounding errors at most lags. */
    @Test
    void inverseRootsOfSparsePolynomialsReproduceTheCoefficients() {
        SplittableRandom random = new SplittableRandom(1);
        for (int trial = 0; trial < 5000; trial++) {
            double[] coefficients = new double[random.nextInt(2, 25)];
            int stride = random.nextInt(1, 30);
            double noise = random.nextBoolean() ? 0 : StrictMath.pow(10, -random.nextInt(10, 40));
            Arrays.setAll(coefficients, i -> random.nextGaussian() * ((i + 1) % stride == 0 ? 0.3 : noise));

            List<Complex> roots = LagPolynomials.findInverseRoots(coefficients);

            Complex[] product = new Complex[coefficients.length + 1];
            Arrays.setAll(product, i -> i == 0 ? Complex.ONE : Complex.ZERO);
            for (Complex root : roots) {
                for (int i = coefficients.length; i > 0; i--) {
                    product[i] = product[i].subtract(product[i - 1].multiply(root));
                }
            }
            assertThat(roots).hasSameSizeAs(coefficients);
            for (int i = 0; i < coefficients.length; i++) {
                assertThat(product[i + 1].subtract(coefficients[i]).norm())
                        .as("trial %d, coefficient %d", trial, i)
                        .isLessThan(1e-9);
            }
        }
    }
}
