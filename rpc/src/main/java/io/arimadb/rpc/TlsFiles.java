package io.arimadb.rpc;

import java.nio.file.Path;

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
}
