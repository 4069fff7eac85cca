package io.arimadb.cli.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.rpc.TlsFiles;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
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

    @Test
    void healthNamesACertificateThatExpiresAfterTheStart(@TempDir Path directory) throws Exception {
        TlsFiles files = new TlsFiles(directory);
        Certificates.createFiles(files, List.of(), Duration.ofDays(2));
        AtomicReference<Instant> now = new AtomicReference<>(Instant.now());
        CertificateExpiry expiry = CertificateExpiry.readExpiry(files, now::get);
        assertThat(expiry.checkHealth(() -> Health.of(Health.OK)).isHealthy()).isTrue();

        now.set(now.get().plus(Duration.ofDays(3)));

        assertThat(expiry.checkHealth(() -> Health.of(Health.OK)).status())
                .contains("the certificate expired", "node.crt");
    }
}
