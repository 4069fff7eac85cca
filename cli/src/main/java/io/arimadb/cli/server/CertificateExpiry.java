package io.arimadb.cli.server;

import io.arimadb.common.Blocking;
import io.arimadb.rpc.TlsFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.Comparator;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The end of validity of the certificate that a node has loaded. After it, open connections work, and new ones fail. */
record CertificateExpiry(Path file, Instant expiryTime, InstantSource clock) {
    private static final Logger LOG = LoggerFactory.getLogger(CertificateExpiry.class);
    private static final Duration WARNING_PERIOD = Duration.ofDays(30);
    private static final Duration WARNING_INTERVAL = Duration.ofHours(1);

    static CertificateExpiry readExpiry(TlsFiles files, InstantSource clock)
            throws IOException, GeneralSecurityException {
        Instant expiryTime = Arrays.stream(files.readNodeCertificates())
                .map(certificate -> certificate.getNotAfter().toInstant())
                .min(Comparator.naturalOrder())
                .orElse(Instant.MAX);
        return new CertificateExpiry(files.getNodeCertificate(), expiryTime, clock);
    }

    Health checkHealth(Supplier<Health> nodeCheck) {
        return isExpired() ? Health.of(formatMessage()) : nodeCheck.get();
    }

    /** Logs a warning every {@link #WARNING_INTERVAL} from {@link #WARNING_PERIOD} before the expiry. It never returns. */
    void logWarnings() {
        while (true) {
            if (clock.instant().plus(WARNING_PERIOD).isAfter(expiryTime)) {
                LOG.warn("{}", formatMessage());
            }
            Blocking.sleep(WARNING_INTERVAL);
        }
    }

    private boolean isExpired() {
        return clock.instant().isAfter(expiryTime);
    }

    private String formatMessage() {
        return "the certificate %s at %s; give all nodes a new %s from the command certs create, and restart them"
                .formatted(isExpired() ? "expired" : "expires", expiryTime, file.getFileName());
    }
}
