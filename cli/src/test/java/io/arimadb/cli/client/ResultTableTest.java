package io.arimadb.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResultTableTest {
    @ParameterizedTest
    @CsvSource({
        "1000.1, 1000.08, 1000.12, 1000.10  1000.08  1000.12",
        "1.23512e12, 1.23511e12, 1.23513e12, 1.23512e+12  1.23511e+12  1.23513e+12",
        "4049.04, 3900.51, 4197.57, 4049.0  3900.5  4197.6",
        "5, 5, 5, 5.0000  5.0000  5.0000"
    })
    void printsForecastAndBoundsAsDifferentNumbers(double forecast, double lower, double upper, String expected) {
        ResultTable table =
                new ResultTable(List.of(ImmutableMap.of("forecast", forecast, "lower", lower, "upper", upper)));
        assertThat(table.toText()).endsWith(expected);
    }
}
