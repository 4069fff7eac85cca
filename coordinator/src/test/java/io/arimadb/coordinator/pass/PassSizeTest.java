package io.arimadb.coordinator.pass;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.summary.Differencing;
import io.arimadb.model.summary.SummaryTask;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PassSizeTest {
    @ParameterizedTest
    @CsvSource({"1024, 2862", "16384, 2862", "262144, 358"})
    void onlyLongSumsAreSplitIntoWindows(int lagCount, int expectedWindowLength) {
        long targetBytes = 400 << 20;
        ChunkTask task = new SummaryTask(Differencing.NONE, lagCount, 0, null);

        PassSize size = PassSize.estimate(task, List.of(), 2862, 100, targetBytes);

        assertThat(size.windowLength()).isEqualTo(expectedWindowLength);
        assertThat(size.byteCount()).isBetween((long) lagCount * Double.BYTES, targetBytes);
    }
}
