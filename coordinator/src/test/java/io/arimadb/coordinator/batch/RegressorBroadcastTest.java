package io.arimadb.coordinator.batch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.arimadb.common.MemoryBudget;
import io.arimadb.rpc.proto.RegressorTableMessage;
import org.junit.jupiter.api.Test;

class RegressorBroadcastTest {
    @Test
    void tableIsSentWhileItsOperationHoldsTheWholeShare() {
        MemoryBudget budget = new MemoryBudget(90_000);
        long heldBytes = budget.chargeBytes("ann", "a table of regressors", budget.getMaxShareBytes())
                .getByteCount();
        RegressorTableMessage table = RegressorTableMessage.newBuilder()
                .setCells(ByteString.copyFrom(new byte[8000]))
                .build();

        long sendingBytes =
                new RegressorBroadcast(table, budget, "ann").callWithRequestMemory(budget::getReservedBytes);

        assertThat(sendingBytes).isGreaterThan(heldBytes + table.getSerializedSize());
        assertThat(budget.getReservedBytes()).isEqualTo(heldBytes);
    }
}
