package io.arimadb.rpc;

import io.grpc.BindableService;
import io.grpc.Channel;
import java.util.List;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** Applies {@link NodeIdCheck} to workers, whose ids an outdated directory may map to one process. */
public final class WorkerIdCheck {
    private WorkerIdCheck() {}

    /** Returns {@code services} with the check in front of each, for a worker that accepts any cluster. */
    public static List<BindableService> interceptServices(IntSupplier ownWorkerId, List<BindableService> services) {
        return interceptServices(ownWorkerId, () -> "", services);
    }

    /** Returns {@code services} with the check in front of each. */
    public static List<BindableService> interceptServices(
            IntSupplier ownWorkerId, Supplier<String> ownClusterId, List<BindableService> services) {
        return new NodeIdCheck(() -> getWorkerName(ownWorkerId.getAsInt()), ownClusterId, Set.of())
                .interceptServices(services);
    }

    /** Returns a channel whose calls only worker {@code workerId} accepts. */
    public static Channel attachWorkerId(Channel channel, int workerId) {
        return NodeIdCheck.attachName(channel, getWorkerName(workerId));
    }

    private static String getWorkerName(int workerId) {
        return "worker " + workerId;
    }
}
