package io.arimadb.rpc;

import com.google.common.net.HostAndPort;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;

/** Where a node accepts connections. */
public record NodeAddress(String host, int port) {
    /** Parses {@code host:port}. */
    public static NodeAddress parse(String text) {
        try {
            HostAndPort parsed = HostAndPort.fromString(text);
            return new NodeAddress(parsed.getHost(), parsed.getPort());
        } catch (IllegalArgumentException | IllegalStateException e) {
            throw new ArimadbException(
                    ErrorCode.INVALID_PARAMETER_VALUE, "address \"" + text + "\" is not of the form host:port", e);
        }
    }

    @Override
    public String toString() {
        return HostAndPort.fromParts(host, port).toString();
    }
}
