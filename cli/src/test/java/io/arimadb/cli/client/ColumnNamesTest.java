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

    @ParameterizedTest
    @CsvSource({
        "A＋, A－",
        "A⁺, A⁻",
        "A₊, A₋",
        "A⁺, A",
        "A‑, A",
        "aFRR ↑, aFRR ↓",
        "aFRR ↑, afrr",
        "NO1←SE3, no1_se3",
        "NO1→SE3, NO1←SE3",
        "P ≤ 5, P ≥ 5",
        "P ▲, P ▼",
        "Price ($), Price (₨)",
        "Temp (℃), Temp (℉)",
        "P (㎾), P (㎿)",
        "Salinity (%), Salinity (‰)",
        "Salinity (‰), Salinity (‱)",
        "Depth (′), Depth (″)",
        "Rate ($/€), Rate (€/$)",
        "P 🔼, P 🔽"
    })
    void distinguishesNamesByNonAsciiSymbols(String name, String otherName) {
        assertThat(ColumnNames.findIndex(List.of("ts", name), otherName)).isEqualTo(-1);
    }

    @ParameterizedTest
    @CsvSource({
        "A＋, a+",
        "Power ⚡\uFE0F, power",
        "A⁻, a-",
        "Day‑ahead, day_ahead",
        "Sea salinity (‰), sea-salinity",
        "Year-on-year %, % year-on-year",
        "Load — actual, load_actual",
        "Temp (°C), temp_c",
        "Temp (℃), temp",
        "NO1→SE3, no1_se3",
        "RH (％), rh (%)",
        "Price (￥), price (¥)"
    })
    void matchesNamesWithEquivalentOrOmittedSymbols(String name, String otherName) {
        assertThat(ColumnNames.findIndex(List.of("ts", name), otherName)).isEqualTo(1);
    }

    @Test
    void matchesDecomposedName() {
        assertThat(ColumnNames.findIndex(
                        List.of("Zahler", "Zähler"), Normalizer.normalize("zähler", Normalizer.Form.NFD)))
                .isEqualTo(1);
    }
}
