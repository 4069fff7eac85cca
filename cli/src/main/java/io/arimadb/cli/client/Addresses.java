package io.arimadb.cli.client;

import com.google.common.net.HostAndPort;
import io.arimadb.rpc.NodeAddress;

/** Parses the addresses in command options. */
public final class Addresses {
    private Addresses() {}

    /** Parses {@code host} or {@code host:port}. */
    public static NodeAddress parseAddress(String text, int defaultPort) {
        try {
            HostAndPort address = HostAndPort.fromString(text.strip());
            return new NodeAddress(address.getHost(), address.getPortOrDefault(defaultPort));
        } catch (IllegalArgumentException e) {
            throw new InvalidInputException("address \"%s\" is not of the form HOST or HOST:PORT", text);
        }
    }
}
