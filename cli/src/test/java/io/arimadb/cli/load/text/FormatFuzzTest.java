package io.arimadb.cli.load.text;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.cli.client.InvalidInputException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.UnaryOperator;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

class FormatFuzzTest {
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
        for (UnaryOperator<String> rewriter : List.<UnaryOperator<String>>of(
                text -> DateFormats.toIsoText(text, order), separator::normalizeNumber)) {
            try {
                assertThat(rewriter.apply(cell)).isNotEmpty();
            } catch (InvalidInputException e) {
                assertThat(e.getMessage()).isNotBlank();
            }
        }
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
}
