package io.arimadb.sql.auth;

import com.ongres.scram.common.util.TlsServerEndpoint;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.TlsFiles;
import io.grpc.util.CertificateUtils;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;

/** The TLS identity that a coordinator presents to SQL clients. */
public final class ServerTls {
    private static final char[] NO_PASSWORD = {};

    private final SSLContext context;
    private final byte[] certificateHash;

    public ServerTls(TlsFiles files) {
        try (InputStream certificateInput = Files.newInputStream(files.getNodeCertificate());
                InputStream keyInput = Files.newInputStream(files.getNodeKey())) {
            X509Certificate[] chain = CertificateUtils.getX509Certificates(certificateInput);
            KeyStore keyStore = KeyStore.getInstance(KeyStore.getDefaultType());
            keyStore.load(null, null);
            keyStore.setKeyEntry("server", CertificateUtils.getPrivateKey(keyInput), NO_PASSWORD, chain);
            KeyManagerFactory keyManagers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
            keyManagers.init(keyStore, NO_PASSWORD);
            context = SSLContext.getInstance("TLS");
            context.init(keyManagers.getKeyManagers(), null, null);
            certificateHash = TlsServerEndpoint.getChannelBindingHash(chain[0]);
        } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
            throw new ArimadbException(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "cannot load the TLS files in " + files.directory() + ": " + e,
                    e);
        }
    }

    public SSLContext getContext() {
        return context;
    }

    /** Performs the server's side of the handshake. Closing the result closes {@code socket}. */
    public Socket upgradeSocket(Socket socket) throws IOException {
        SSLSocket tlsSocket = (SSLSocket) context.getSocketFactory().createSocket(socket, null, true);
        tlsSocket.setEnabledProtocols(new String[] {"TLSv1.3", "TLSv1.2"});
        tlsSocket.startHandshake();
        return tlsSocket;
    }

    /** Returns the data of the channel binding {@code tls-server-end-point}. */
    byte[] getCertificateHash() {
        return certificateHash;
    }
}
