package io.arimadb.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.NumericChars;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OrderListTest {
    @Test
    void expandsRangesSortsSeasonsAndDropsRepeats() {
        assertThat(OrderList.parse(" (0..1, 1, 0..1); (1,1,1);(2,0,1) (0,1,1)[336](1,0,0..1)[ 48 ]; (0,1,1)[12];"))
                .map(Order::toString)
                .containsExactly(
                        "(0,1,0)",
                        "(0,1,1)",
                        "(1,1,0)",
                        "(1,1,1)",
                        "(2,0,1)(1,0,0)[48](0,1,1)[336]",
                        "(2,0,1)(1,0,1)[48](0,1,1)[336]",
                        "(0,0,0)(0,1,1)[12]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ''                                             | the list is empty
            (1,1)                                          | malformed order "(1,1)"
            (1,-1,1)                                       | expected (p,d,q) at character 1
            (1,1,1),(2,1,2)                                | at character 8
            (3..1,1,1)                                     | the range 3..1 is empty
            (1,1,1)(1,0,0)                                 | needs a period
            (1,1,1)(1,0,0)[0]                              | period is 0
            (1,1,1)(1,0,0)[7](0,0,1)[7]                    | period 7 follows 7
            (65,0,0)                                       | p is 65
            (1,4,0)                                        | d is 4
            (0,0,1)(0,0,2)[2048]                           | longest MA lag is 4097
            (0,0,1)(1,0,0)[2](1,0,0)[3](1,0,0)[4](1,0,0)[5] | number of seasonal factors is 4
            (0..999999999,0..999999999,0)                  | the limit for one search is 256
            (0..15,0,0..15);(0,1,0)                        | at least 257 orders
            """)
    void namesTheCauseOfARejection(String text, String message) {
        assertThatThrownBy(() -> OrderList.parse(text))
                .isInstanceOf(ArimadbException.class)
                .hasMessageContaining(message);
    }

    @Property(seed = "1", tries = 5000)
    void mutatedTextRoundTripsOrIsAUserError(
            @ForAll @IntRange(max = 34) int index,
            @ForAll @IntRange(max = 3) int removedCount,
            @ForAll @NumericChars @Chars({'(', ')', '[', ']', ',', '.', ';', ' ', '-', '\0'}) @StringLength(max = 12)
                    String inserted) {
        String text = new StringBuilder("(0..3,1,0..2); (2,0,1)(0,1,1)[336]")
                .replace(index, index + removedCount, inserted)
                .toString();
        try {
            assertThat(OrderList.parse(text))
                    .allMatch(order -> Order.parse(order.toString()).equals(order));
        } catch (ArimadbException e) {
            assertThat(e.getCode()).isIn(ErrorCode.INVALID_PARAMETER_VALUE, ErrorCode.LIMIT_EXCEEDED);
        }
    }
}
