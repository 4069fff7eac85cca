package io.arimadb.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.text.Normalizer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ColumnNamesTest {
    @ParameterizedTest
    @CsvSource({"दिन, दान", "ข้าว, ข่าว"})
    void distinguishesNamesByCombiningMarks(String name, String otherName) {
        assertThat(ColumnNames.findIndex(List.of("ts", name), otherName)).isEqualTo(-1);
    }

    @Test
    void matchesDecomposedName() {
        assertThat(ColumnNames.findIndex(
                        List.of("Zahler", "Zähler"), Normalizer.normalize("zähler", Normalizer.Form.NFD)))
                .isEqualTo(1);
    }
}
