package io.arimadb.cli.load;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SpillBufferTest {
    @Test
    void corruptFileIsRefused() throws IOException {
        byte[] bytes = new byte[600_000];
        new Random(1).nextBytes(bytes);
        try (SpillBuffer buffer = new SpillBuffer()) {
            buffer.appendBytes(bytes, bytes.length);
            assertThat(buffer.mapBytes().toArray(ValueLayout.JAVA_BYTE)).isEqualTo(bytes);

            requireNonNull(buffer.getChannel()).write(ByteBuffer.wrap(new byte[] {(byte) ~bytes[500_000]}), 500_000);

            assertThatThrownBy(buffer::mapBytes).hasMessageContaining("their file is corrupt");
        }
    }
}
