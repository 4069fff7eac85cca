package io.arimadb.worker.block;

import static io.arimadb.worker.block.TestBlocks.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.common.ErrorCode;
import io.arimadb.common.MemoryBudget;
import io.arimadb.model.generator.SeriesGenerator;
import io.arimadb.model.generator.SeriesSpec;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.GenerateBlocksRequest;
import io.arimadb.rpc.proto.SeriesSpecMessage;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyValueBuffer;
import io.arimadb.storage.KeyValueSorter;
import io.arimadb.worker.block.generator.BlockGenerator;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockGenerationTest {
    private static final int ROW_COUNT = 2_200_000;

    @AutoClose
    private final BlockServers servers = new BlockServers();

    private BlockStore store;

    @BeforeEach
    void startWorker(@TempDir Path directory) {
        store = servers.startWorker(directory, 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void separateRequestsTogetherStoreTheSequentialSeries(boolean shuffle) {
        var series = SeriesSpecMessage.newBuilder()
                .setRowCount(ROW_COUNT)
                .addAr(0.5)
                .setD(1)
                .addMa(0.4)
                .setNoiseScale(1)
                .setSeed(3)
                .setShuffle(shuffle);
        double[] expectedValues = new double[ROW_COUNT];
        new SeriesGenerator(new SeriesSpec(
                        ROW_COUNT, List.of(0.5), 1, List.of(0.4), 0, 1, 3, false, SeriesSpec.Shape.ARIMA))
                .generateValues(expectedValues, ROW_COUNT);

        List<WrittenBlock> written = new ArrayList<>();
        servers.createStub(0).generateBlocks(createRequest(series, 1, 2)).forEachRemaining(written::add);
        // A budget with room for one block forces one pass for each block. Block 2 is a retry, which must give the same
        // bytes.
        new BlockGenerator(servers.createWriter(), servers.getExecutor(), new MemoryBudget(18 << 20))
                .generateBlocks(createRequest(series, 0, 2), written::add);

        KeyValueBuffer pairs = new KeyValueBuffer();
        store.listBlocks().forEach(id -> pairs.appendAll(TestBlocks.readPairs(store.open(id))));
        new KeyValueSorter().sort(pairs);
        assertThat(Arrays.copyOf(pairs.getKeys(), pairs.size()))
                .isEqualTo(LongStream.range(0, ROW_COUNT).toArray());
        assertThat(Arrays.copyOf(pairs.getValues(), pairs.size())).isEqualTo(expectedValues);
        assertThat(written.stream()
                        .distinct()
                        .mapToInt(WrittenBlock::getRowCount)
                        .sum())
                .isEqualTo(ROW_COUNT);
        KeyRange mostKeys = new KeyRange(100, ROW_COUNT - 100);
        assertThat(store.listBlocks())
                .allMatch(id -> store.open(id).getKeyRange().encloses(mostKeys) == shuffle);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void blocksOfFeedersAreGeneratedIndependently(boolean shuffle) {
        var series = SeriesSpecMessage.newBuilder()
                .setRowCount(ROW_COUNT)
                .setNoiseScale(1)
                .setShuffle(shuffle)
                .setShape(SeriesSpecMessage.Shape.FEEDERS);
        double[] expectedValues = new double[ROW_COUNT];
        new SeriesGenerator(BlockMessages.toSeriesSpec(series.build())).generateValues(expectedValues, ROW_COUNT);

        for (int blockIndex : List.of(2, 0, 1)) {
            servers.createStub(0)
                    .generateBlocks(createRequest(series, blockIndex))
                    .forEachRemaining(_ -> {});
        }

        KeyValueBuffer pairs = new KeyValueBuffer();
        store.listBlocks().forEach(id -> pairs.appendAll(TestBlocks.readPairs(store.open(id))));
        new KeyValueSorter().sort(pairs);
        assertThat(Arrays.copyOf(pairs.getKeys(), pairs.size()))
                .isEqualTo(LongStream.range(0, ROW_COUNT).map(row -> 1800 * row).toArray());
        assertThat(Arrays.copyOf(pairs.getValues(), pairs.size())).isEqualTo(expectedValues);
    }

    @Test
    void explosiveSeriesFailsWithoutWriting() {
        var series = SeriesSpecMessage.newBuilder().setRowCount(10_000).addAr(2).setNoiseScale(1);

        assertFailsWith(
                ErrorCode.NUMERIC_VALUE_OUT_OF_RANGE,
                () -> servers.createStub(0)
                        .generateBlocks(createRequest(series, 0))
                        .next());
        assertThat(store.listBlocks()).isEmpty();
    }

    private static GenerateBlocksRequest createRequest(SeriesSpecMessage.Builder series, int... blockIndexes) {
        GenerateBlocksRequest.Builder request =
                GenerateBlocksRequest.newBuilder().setSeries(series);
        for (int blockIndex : blockIndexes) {
            request.putTargets(blockIndex, BlockServers.createTarget(new BlockId(1, blockIndex), List.of(0)));
        }
        return request.build();
    }
}
