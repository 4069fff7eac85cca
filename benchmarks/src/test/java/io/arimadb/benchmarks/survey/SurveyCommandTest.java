package io.arimadb.benchmarks.survey;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.cli.Main;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A seeded sample of the survey. Its findings, each with a command that reproduces it, are in the standard output. */
class SurveyCommandTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "--cases 20 --max-rows 3000",
                "--cases 20 --max-rows 3000 --initial-values zero",
                "--cases 3 --max-rows 2000 --gaps SINGLE,RUNS,LONG_RUNS",
                "--cases 3 --max-rows 300 --method ml",
                "--dirty --cases 20 --max-rows 7100",
                "--dirty --cases 1 --defects WEAK_REGRESSOR,GAPS,UNOBSERVED_PHASES --seed 5178 --min-rows 3000 --max-rows 3000 --orders (1,0,0)(0,1,1)[4] --chunk-rows 1867 --method ml",
                "--dirty --cases 1 --defects WEAK_REGRESSOR,INDICATOR,STUCK --min-rows 135000 --max-rows 135000 --orders (1,0,0)",
                "--dirty --cases 1 --defects INDICATOR --min-rows 1.06e6 --max-rows 1.06e6 --orders (0,0,0)",
                "--dirty --cases 1 --defects UNOBSERVED_PHASES,STRAY_READINGS --min-rows 1.06e6 --max-rows 1.06e6 --orders (0,1,0)[7]",
                "--dirty --cases 1 --defects GAPS,JUMP --min-rows 1.06e6 --max-rows 1.06e6 --orders (1,1,0)",
                "--dirty --cases 1 --defects WEAK_REGRESSOR,UNOBSERVED_PHASES,JUMP --seed 92004 --min-rows 1113806 --max-rows 1113806 --orders (1,2,0) --chunk-rows 105111",
                "--dirty --cases 1 --defects WEAK_REGRESSOR,STRAY_READINGS --seed 7323 --min-rows 2070107 --max-rows 2070107 --orders (1,2,0) --chunk-rows 1522030",
                "--cases 1 --kinds LOAD --seed 1131 --min-rows 13 --max-rows 13 --orders (5,2,2..3) --chunk-rows 3 --method ml",
                "--cases 1 --kinds LOAD --seed 383 --min-rows 10713 --max-rows 10713 --orders (4,2,4) --chunk-rows 1000 --gaps LONG_RUNS",
                "--cases 1 --kinds LOAD --seed 301 --min-rows 9563 --max-rows 9563 --orders (3,2,3..4) --chunk-rows 1000 --gaps RUNS",
                "--cases 1 --kinds TREND --seed 346 --min-rows 5371 --max-rows 5371 --orders (4,0,3) --chunk-rows 1000 --gaps RUNS",
                "--cases 1 --kinds LEVEL_SHIFTS --seed 250 --min-rows 2645 --max-rows 2645 --orders (1,1,1)(0,1,1)[4] --chunk-rows 500 --gaps RUNS",
                "--cases 1 --kinds AR --seed 2 --min-rows 3000 --max-rows 3000 --orders (4,2,5) --chunk-rows 250",
                "--cases 1 --kinds TREND --seed 5 --min-rows 3e4 --max-rows 3e4 --orders (4,0,2) --chunk-rows 2500",
                "--cases 1 --kinds NEAR_UNIT_MA --seed 806471 --min-rows 39270 --max-rows 39270 --orders (5,1,5) --chunk-rows 827",
                "--cases 1 --kinds TREND --seed 703028 --min-rows 66446 --max-rows 66446 --orders (3,0,2..3) --chunk-rows 66446",
                "--cases 1 --kinds ALTERNATING --min-rows 3e5 --max-rows 3e5 --orders (0,1,3..5) --chunk-rows 300000",
                "--cases 1 --kinds NEAR_UNIT_MA --seed 2100179 --min-rows 30635 --max-rows 30635 --orders (0,1,5) --chunk-rows 140",
                "--cases 1 --kinds ALTERNATING --seed 915022 --min-rows 404993 --max-rows 404993 --orders (1,1,1)(1,0,0)[48] --chunk-rows 367947",
                "--cases 1 --kinds ZERO_START --seed 31 --min-rows 17153 --max-rows 17153 --orders (3,0,5) --chunk-rows 62,4289,5104",
                "--cases 1 --kinds TREND --seed 8562 --min-rows 6129 --max-rows 6129 --orders (5,0,5) --chunk-rows 1533",
                "--cases 1 --kinds TWICE_INTEGRATED --min-rows 2e4 --max-rows 2e4 --orders (0,0,5) --chunk-rows 1666"
            })
    void meetsEveryTarget(String arguments) {
        assertThat(Main.createCommandLine(new SurveyCommand()).execute(("--threads 2 " + arguments).split(" ")))
                .isZero();
    }
}
