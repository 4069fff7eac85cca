package io.arimadb.benchmarks.survey;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.cli.Main;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Cases of the survey that docs/known-issues.md lists. */
class OpenSurveyFindingsTest {
    @Test
    @ExpectedToFail(value = "a coefficient is 2.4e-6 from the oracle's", withExceptions = AssertionError.class)
    void twiceDifferencedRegressionWithAJumpMatchesTheOracle() {
        assertRegressionMeetsEveryTarget("UNOBSERVED_PHASES,JUMP", 92004, 1_113_806, 105_111);
    }

    @Test
    @ExpectedToFail(value = "the fit does not converge", withExceptions = AssertionError.class)
    void twiceDifferencedRegressionWithStrayReadingsConverges() {
        assertRegressionMeetsEveryTarget("STRAY_READINGS", 7323, 2_070_107, 1_522_030);
    }

    private static void assertRegressionMeetsEveryTarget(String defects, int seed, int rowCount, int chunkRowCount) {
        String arguments =
                "--threads 2 --cases 1 --dirty --orders (1,2,0) --initial-values SUMMARY --method CSS --defects WEAK_REGRESSOR,%s --seed %d --min-rows %d --max-rows %d --chunk-rows %d"
                        .formatted(defects, seed, rowCount, rowCount, chunkRowCount);

        assertThat(Main.createCommandLine(new SurveyCommand()).execute(arguments.split(" ")))
                .isZero();
    }
}
