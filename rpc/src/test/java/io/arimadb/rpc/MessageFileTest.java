package io.arimadb.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.proto.CatalogPosition;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MessageFileTest {
    @Test
    void readsEarlierVersionsAndRefusesLaterOnes(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("message");
        CatalogPosition message = CatalogPosition.newBuilder().setLogIndex(7).build();

        new MessageFile<>(1, 2, CatalogPosition.parser()).writeMessage(file, message);

        assertThat(new MessageFile<>(1, 3, CatalogPosition.parser()).readMessage(file))
                .isEqualTo(message);
        assertThatThrownBy(() -> new MessageFile<>(1, 1, CatalogPosition.parser()).findMessage(file))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNSUPPORTED_FORMAT_VERSION)
                .hasMessageContaining("format version 2");
    }
}
