package io.arimadb.rpc;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.grpc.netty.shaded.io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import io.grpc.util.AdvancedTlsX509KeyManager;
import io.grpc.util.CertificateUtils;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import javax.net.ssl.KeyManager;

/** The PEM files with which a node proves its identity and checks that of its peers. */
public record TlsFiles(Path directory) {
    /** A subject alternative name of every node certificate, so that workers can be added under any host name. */
    public static final String NODE_NAME = "arimadb-node";

    public Path getCaCertificate() {
        return directory.resolve("ca.crt");
    }

    public Path getNodeCertificate() {
        return directory.resolve("node.crt");
    }

    /** Returns the path of the PKCS#8 private key. */
    public Path getNodeKey() {
        return directory.resolve("node.key");
    }

    public X509Certificate[] readNodeCertificates() throws IOException, GeneralSecurityException {
        try (InputStream input = Files.newInputStream(getNodeCertificate())) {
            return CertificateUtils.getX509Certificates(input);
        }
    }

    /** Uses no key store, which would derive a password's key for each TLS context, at a second of processor time in all. */
    public KeyManager createKeyManager() throws IOException, GeneralSecurityException {
        try (InputStream input = Files.newInputStream(getNodeKey())) {
            AdvancedTlsX509KeyManager keyManager = new AdvancedTlsX509KeyManager();
            keyManager.updateIdentityCredentials(readNodeCertificates(), CertificateUtils.getPrivateKey(input));
            return keyManager;
        }
    }

    /** Returns the settings of connections to other nodes. */
    public SslContext createClientContext() {
        try {
            return GrpcSslContexts.forClient()
                    .keyManager(createKeyManager())
                    .trustManager(getCaCertificate().toFile())
                    .build();
        } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
            throw new ArimadbException(ErrorCode.IO_ERROR, "cannot read the TLS files: " + e.getMessage(), e);
        }
    }
}
