package io.arimadb.cli.load.text;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Doubles;
import io.arimadb.cli.client.InvalidInputException;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.statistics.Statistics;

class FormatFuzzTest {
    private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');

    @Provide
    Arbitrary<String> generateCells() {
        return Arbitraries.of(
                        "2024",
                        "31",
                        "2",
                        "0",
                        "1/2/",
                        "2024-02-",
                        "/",
                        "-",
                        ".",
                        ",",
                        " ",
                        " 13:30",
                        ":",
                        "T",
                        "Jan",
                        "pm",
                        "e",
                        "Z",
                        "２")
                .list()
                .ofMinSize(1)
                .ofMaxSize(7)
                .map(parts -> String.join("", parts));
    }

    @Property(seed = "2", tries = 5000)
    void anyCellIsRewrittenOrRefusedWithMessage(
            @ForAll("generateCells") String cell, @ForAll DateOrder order, @ForAll DecimalSeparator separator) {
        Optional<String> time = rewriteCell(() -> DateFormats.toIsoText(cell, order));
        time.filter(text -> !text.equals(cell))
                .ifPresent(text -> assertThat(text).matches("\\d{4}-\\d{2}-\\d{2}( \\d{1,2}:\\d{2}.*)?"));
        Optional<String> number = rewriteCell(() -> separator.normalizeNumber(cell));
        number.ifPresent(text -> assertThat(DIGITS.retainFrom(text)).isEqualTo(DIGITS.retainFrom(cell)));
        if (separator.accepts(cell)) {
            assertThat(Doubles.tryParse(number.orElseThrow())).isNotNull();
        }

        Statistics.label("time")
                .collect(time.isPresent())
                .coverage(checker -> checker.check(true).count(count -> count >= 100));
        Statistics.label("number")
                .collect(separator.accepts(cell))
                .coverage(checker -> checker.check(true).count(count -> count >= 100));
    }

    @Property(seed = "3", tries = 500)
    void localizedNumberKeepsItsValue(@ForAll int thousandths) {
        double value = thousandths / 1000.0;
        Map.of(
                        Locale.US,
                        DecimalSeparator.POINT,
                        Locale.GERMANY,
                        DecimalSeparator.COMMA,
                        Locale.FRANCE,
                        DecimalSeparator.COMMA)
                .forEach((locale, separator) -> assertThat(
                                Double.parseDouble(separator.normalizeNumber(String.format(locale, "%,.3f", value))))
                        .isEqualTo(value));
    }

    private static Optional<String> rewriteCell(Supplier<String> rewriter) {
        try {
            String text = rewriter.get();
            assertThat(text).isNotEmpty();
            return Optional.of(text);
        } catch (InvalidInputException e) {
            assertThat(e.getMessage()).isNotBlank();
            return Optional.empty();
        }
    }
}
