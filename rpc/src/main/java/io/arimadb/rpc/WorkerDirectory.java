package io.arimadb.rpc;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.grpc.Channel;
import java.util.Map;

/** Resolves worker ids, which is how messages name workers, to connections. Thread-safe. */
public final class WorkerDirectory {
    private final RpcChannels channels;
    private volatile Map<Integer, NodeAddress> addresses = Map.of();

    public WorkerDirectory(RpcChannels channels) {
        this.channels = channels;
    }

    /** Replaces the whole directory. */
    public void update(Map<Integer, NodeAddress> newAddresses) {
        addresses = Map.copyOf(newAddresses);
    }

    public Map<Integer, NodeAddress> getAddresses() {
        return addresses;
    }

    public Channel getChannel(int workerId) {
        NodeAddress address = addresses.get(workerId);
        if (address == null) {
            throw new ArimadbException(ErrorCode.UNAVAILABLE, "the address of worker " + workerId + " is unknown");
        }
        return WorkerIdCheck.attachWorkerId(channels.getChannel(address), workerId);
    }
}
