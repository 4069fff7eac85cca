package io.arimadb.worker.chunk;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.model.series.TaskResult;
import io.arimadb.rpc.chunk.ChunkLimits;
import io.arimadb.rpc.chunk.MergeNode;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResponseCollectorTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource({"long states, 1, 4, 4000", "long sums of chunks that do not merge, 2, 4000, 0"})
    void isFullAtTheTargetSize(String name, int indexStep, int sumCount, int outputCount) {
        ResponseCollector collector = new ResponseCollector(List.of());
        TaskResult result = new TaskResult(new double[sumCount], List.of(new double[outputCount]));
        for (int count = 0; count < 5000 && !collector.isFull(); count++) {
            collector.addNode(new MergeNode(count * indexStep, 1, 0, 1, List.of(result)));
        }

        assertThat(collector.createResponse().build().getSerializedSize() / (double) ChunkLimits.TARGET_MESSAGE_BYTES)
                .as(name)
                .isBetween(0.99, 1.01);
    }
}
