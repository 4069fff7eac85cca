package io.arimadb.cli.server;

import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.rpc.MessageFile;
import io.arimadb.rpc.TlsFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import org.bouncycastle.operator.OperatorCreationException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code arimadb certs}. */
@Command(name = "certs", description = "Creates the certificates of a cluster on several machines.")
public final class CertsCommand {
    @Command(
            name = "create",
            description = "Creates a certificate authority, and the certificate and key that all nodes share.")
    void createCertificates(
            @Option(names = "--tls-dir", required = true, paramLabel = "DIR", description = "The output directory.")
                    Path directory,
            @Option(
                            names = "--hosts",
                            required = true,
                            split = ",",
                            paramLabel = "HOST",
                            description = "The names or IP addresses by which clients reach the coordinators.")
                    List<String> hosts,
            @Option(
                            names = "--days",
                            defaultValue = "3650",
                            paramLabel = "N",
                            description = "The validity period (default: ${DEFAULT-VALUE}).")
                    int dayCount)
            throws IOException, GeneralSecurityException, OperatorCreationException {
        if (dayCount < 1) {
            throw new InvalidInputException("--days must be positive, but is %d", dayCount);
        }
        MessageFile.createDirectories(directory);
        TlsFiles files = new TlsFiles(directory);
        Certificates.createFiles(files, hosts, Duration.ofDays(dayCount));
        System.out.printf("Copy %s to every node. Give clients only %s.%n", directory, files.getCaCertificate());
    }
}
