package io.arimadb.sql.auth;

import com.ongres.scram.common.util.TlsServerEndpoint;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.TlsFiles;
import java.io.IOException;
import java.net.Socket;
import java.security.GeneralSecurityException;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;

/** The TLS identity that a coordinator presents to SQL clients. */
public final class ServerTls {

    private final SSLContext context;
    private final byte[] certificateHash;

    public ServerTls(TlsFiles files) {
        try {
            context = SSLContext.getInstance("TLS");
            context.init(new KeyManager[] {files.createKeyManager()}, null, null);
            certificateHash = TlsServerEndpoint.getChannelBindingHash(files.readNodeCertificates()[0]);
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
