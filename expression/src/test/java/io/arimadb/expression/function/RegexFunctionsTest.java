package io.arimadb.expression.function;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.common.ArimadbException;
import org.junit.jupiter.api.Test;

/** The expected results are PostgreSQL 15's. */
class RegexFunctionsTest {
    @Test
    void digitClassBeforeAParenthesisMatchesOnlyItsMembers() {
        assertThat(RegexFunctions.hasMatch("(03) 555-12", "^[\\d() +-]+$", "")).isTrue();
        assertThat(RegexFunctions.hasMatch("1=2", "^[\\d() +-]+$", "")).isFalse();
        assertThat(RegexFunctions.replaceMatches("tel=(03) 555?", "[^[:digit:]()]", "", "g"))
                .isEqualTo("(03)555");
    }

    @Test
    void groupContainsADigitClass() {
        assertThat(RegexFunctions.findGroups("load 12.5 kW", "([\\d.]+) (kW|MW)", ""))
                .containsExactly("12.5", "kW");
        assertThat(RegexFunctions.findGroups("a-1,200", "(-)?([[:digit:],]+)", ""))
                .containsExactly("-", "1,200");
        assertThat(RegexFunctions.findGroups("2a1b3", "([\\D1]+)(3|4)", "")).containsExactly("a1b", "3");
    }

    @Test
    void groupContainsAnAnchorAndAPosixClass() {
        assertThat(RegexFunctions.replaceMatches(" a b ", "(^[[:space:]]+|[[:space:]]+$)", "", "g"))
                .isEqualTo("a b");
        assertThat(RegexFunctions.hasMatch("north feeder", "^([[:alpha:]]+( |$)){2}", ""))
                .isTrue();
    }

    @Test
    void refusesARangeThatEndsAtADigitClass() {
        assertThatThrownBy(() -> RegexFunctions.hasMatch("1", "[+-\\d]", ""))
                .isInstanceOf(ArimadbException.class)
                .hasMessageContaining("a range that starts or ends at a class");
    }
}
