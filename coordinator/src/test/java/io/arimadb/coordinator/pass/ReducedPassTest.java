package io.arimadb.coordinator.pass;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReducedPassTest {
    private static final int HISTORY_LENGTH = 1 << 18;

    @Test
    void longSeriesInShortChunksIsRefusedWithTheLimit() {
        assertThatThrownBy(() -> ReducedPass.checkHistoryReads(20_000_000, 100_000, HISTORY_LENGTH))
                .hasMessageContainingAll("needs 131072000 reads", "limit is 30000000", "--chunk-rows well above 200");
    }

    @ParameterizedTest
    @CsvSource({"100000000000, 131072", "20000000, 2442", "20000, 2000"})
    void longChunksAndShortSeriesAreAccepted(long rowCount, int chunkCount) {
        assertThatCode(() -> ReducedPass.checkHistoryReads(rowCount, chunkCount, HISTORY_LENGTH))
                .doesNotThrowAnyException();
    }
}
