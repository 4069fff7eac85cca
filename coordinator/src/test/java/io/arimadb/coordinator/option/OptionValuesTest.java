package io.arimadb.coordinator.option;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableMap;
import io.arimadb.model.readings.OnDuplicate;
import io.arimadb.storage.ColumnType;
import java.lang.reflect.Field;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OptionValuesTest {
    private static final OptionContext CONTEXT = new OptionContext(() -> ColumnType.TIMESTAMPTZ, ZoneOffset.UTC);

    @Test
    void everyOptionIsListedUnderItsOwnName() throws IllegalAccessException {
        List<SearchOption<?>> constants = new ArrayList<>();
        for (Field field : SearchOptions.class.getFields()) {
            if (field.get(null) instanceof SearchOption<?> option) {
                assertThat(option.name()).isEqualToIgnoringCase(field.getName());
                constants.add(option);
            }
        }

        assertThat(SearchOptions.ALL).containsExactlyInAnyOrderElementsOf(constants);
    }

    /** The catalog stores these texts. */
    @Test
    void encodesArgumentsAndDefaults() {
        OptionValues values = OptionValues.parse(
                Map.of("include_mean", "off", "time_to", "1970-01-01 01:00:02+01", "on_gap", "Error"), CONTEXT);

        assertThat(values.arguments())
                .isEqualTo(Map.of("include_mean", "false", "time_to", "2000000", "on_gap", "ERROR"));
        assertThat(values.defaults()).containsEntry("on_duplicate", "ERROR").doesNotContainKey("time_from");
    }

    @Test
    void storedSearchKeepsTheDefaultOfItsSubmission() {
        OptionValues stored = new OptionValues(ImmutableMap.of(), ImmutableMap.of("on_duplicate", "MAX"));

        assertThat(stored.getValue(SearchOptions.ON_DUPLICATE)).isEqualTo(OnDuplicate.MAX);
        assertThat(stored.hasSameArguments(OptionValues.parse(Map.of(), CONTEXT)))
                .isTrue();
        assertThat(stored.hasSameArguments(OptionValues.parse(Map.of("on_duplicate", "max"), CONTEXT)))
                .isTrue();
        assertThat(stored.hasSameArguments(OptionValues.parse(Map.of("on_duplicate", "error"), CONTEXT)))
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            include_mean | maybe | include_mean must be true or false
            on_duplicate | sum   | on_duplicate must be one of [error, mean, min, max]
            request_id   | ''    | the length of request_id is 0
            time_from    | soon  | time_from must be a value of the time column
            """)
    void invalidTextNamesItsOption(String name, String text, String expectedMessage) {
        assertThatThrownBy(() -> OptionValues.parse(Map.of(name, text), CONTEXT))
                .hasMessageStartingWith(expectedMessage);
    }
}
