package io.arimadb.coordinator.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.storage.CorruptDataException;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InputStackTest {
    @Test
    void batchThatAnotherHasOverwrittenIsRefused(@TempDir Path directory) throws IOException {
        try (InputStack<Integer> stack = new InputStack<>(new OrdinalJob(), directory)) {
            stack.pushBatch(List.of(1, 2));
            int batchBytes = (int) stack.getFile().size();
            stack.pushBatch(List.of(3, 4));
            ByteBuffer secondBatch = ByteBuffer.allocate(batchBytes);
            stack.getFile().read(secondBatch, batchBytes);
            stack.getFile().write(secondBatch.flip(), 0);

            assertThat(stack.popBatch()).containsExactly(3, 4);
            assertThatThrownBy(stack::popBatch).isInstanceOf(CorruptDataException.class);
        }
    }

    private static final class OrdinalJob implements BatchJob<Integer, Integer> {
        @Override
        public int findOrdinal(Integer input) {
            return input;
        }

        @Override
        public long estimateInputBytes(Integer input) {
            return Integer.BYTES;
        }

        @Override
        public List<Outcome<Integer>> runBatch(List<Integer> inputs, int ownerId, long maxResultBytes) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void writeInput(Integer input, DataOutput output) throws IOException {
            output.writeInt(input);
        }

        @Override
        public Integer readInput(DataInput input) throws IOException {
            return input.readInt();
        }
    }
}
