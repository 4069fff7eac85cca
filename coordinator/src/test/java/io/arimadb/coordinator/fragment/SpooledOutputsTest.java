package io.arimadb.coordinator.fragment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.rpc.proto.FragmentTaskResult;
import io.arimadb.rpc.proto.SpoolOutput;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SpooledOutputsTest {
    private final SpooledOutputs outputs =
            new SpooledOutputs(SpoolOutput.newBuilder().setPartitionCount(1).build(), 1);

    @Test
    void refusesARecomputedOutputOfEqualLengthWithOtherBytes() {
        outputs.acceptResult(0, 1, buildResult().setOutputChecksum(7).build());
        outputs.discardOutputs(Set.of(1));

        assertThatThrownBy(() -> outputs.acceptResult(
                        0, 2, buildResult().setOutputChecksum(8).build()))
                .hasMessageContaining("workers 1 and 2 computed different rows");
        assertThat(outputs.hasResult(0)).isFalse();
    }

    @Test
    void acceptsAnEqualOrAbsentChecksum() {
        outputs.acceptResult(0, 1, buildResult().build());
        outputs.acceptResult(0, 2, buildResult().setOutputChecksum(7).build());
        outputs.acceptResult(0, 3, buildResult().build());
        outputs.acceptResult(0, 4, buildResult().setOutputChecksum(7).build());

        assertThat(outputs.locatePartitions(0, 1).getWorkerIdsList()).containsExactly(4);
    }

    private static FragmentTaskResult.Builder buildResult() {
        return FragmentTaskResult.newBuilder().addPartitionBytes(100).addPartitionHeapBytes(100);
    }
}
