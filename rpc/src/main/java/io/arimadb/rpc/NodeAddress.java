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

    /** Parses {@code host} or {@code host:port}, as a user writes it. */
    public static NodeAddress parse(String text, int defaultPort) {
        try {
            HostAndPort address = HostAndPort.fromString(text.strip());
            return new NodeAddress(address.getHost(), address.getPortOrDefault(defaultPort));
        } catch (IllegalArgumentException e) {
            throw new ArimadbException(
                    ErrorCode.INVALID_PARAMETER_VALUE, "address \"" + text + "\" is not of the form HOST or HOST:PORT");
        }
    }

    @Override
    public String toString() {
        return HostAndPort.fromParts(host, port).toString();
    }
}
