package io.arimadb.cli.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.rpc.TlsFiles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeOptionsTest {
    @Test
    void refusesExpiredCertificate(@TempDir Path directory) throws Exception {
        Certificates.createFiles(new TlsFiles(directory), List.of(), Duration.ofHours(-1));
        NodeOptions options = new NodeOptions();
        options.tlsDirectory = directory;
        assertThatThrownBy(options::getTlsFiles).hasMessageContainingAll("node.crt", "NotAfter");
    }
}
