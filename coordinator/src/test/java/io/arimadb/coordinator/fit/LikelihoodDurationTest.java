package io.arimadb.coordinator.fit;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.model.Order;
import io.arimadb.model.OrderList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LikelihoodDurationTest {
    private static final List<Order> WEEKLY = OrderList.parse("(2,0,1)(1,0,1)[48](0,1,1)[336]");

    @Test
    void longSeasonalSeriesWithDenseGapsNamesTheDraws() {
        assertThat(LikelihoodDuration.formatNotice(WEEKLY, 3_000_000_000L, 30_000_000, 100))
                .contains(" min; on_gap => 'draw'", "90 standard errors");
    }

    @Test
    void quickSearchesAndCompleteSeriesGetNoNotice() {
        assertThat(LikelihoodDuration.formatNotice(WEEKLY, 52_608, 526, 1)).isEmpty();
        assertThat(LikelihoodDuration.formatNotice(OrderList.parse("(0..3,1,0..2)"), 100_000_000, 1_000_000, 32))
                .isEmpty();
        assertThat(LikelihoodDuration.formatNotice(WEEKLY, 3_000_000_000L, 0, 1))
                .isEmpty();
    }
}
