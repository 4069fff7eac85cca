package io.arimadb.worker.membership;

import com.google.common.collect.ImmutableSet;
import io.arimadb.rpc.MessageFile;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.proto.CoordinatorAddresses;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The coordinators that this worker calls: those of the latest change that this process has heard of, and until then those of its command line and
 * of its file. The file lets it restart after all coordinators of the command line were replaced. Not thread-safe.
 */
final class CoordinatorList {
    private static final Logger LOGGER = LoggerFactory.getLogger(CoordinatorList.class);
    private static final MessageFile<CoordinatorAddresses> FORMAT =
            new MessageFile<>(0x41524341, 1, CoordinatorAddresses.parser());

    private final Path file;
    private long generation;

    CoordinatorList(Path dataDirectory) {
        file = dataDirectory.resolve("coordinators");
    }

    Set<NodeAddress> listInitialAddresses(List<NodeAddress> configured) {
        CoordinatorAddresses saved =
                RpcCalls.call(() -> FORMAT.findMessage(file)).orElse(CoordinatorAddresses.getDefaultInstance());
        return ImmutableSet.<NodeAddress>builder()
                .addAll(configured)
                .addAll(parseAddresses(saved))
                .build();
    }

    /** Returns whether {@code update} is later than all earlier ones, and then saves it if the disk allows. */
    boolean acceptUpdate(CoordinatorAddresses update) {
        if (update.getGeneration() <= generation) {
            return false;
        }
        generation = update.getGeneration();
        LOGGER.info("The coordinators are {}", update.getAddressesList());
        try {
            FORMAT.replaceFile(file, update);
        } catch (IOException e) {
            LOGGER.warn("Cannot save the coordinators in {}: {}", file, e.getMessage());
        }
        return true;
    }

    static Set<NodeAddress> parseAddresses(CoordinatorAddresses message) {
        return message.getAddressesList().stream().map(NodeAddress::parse).collect(ImmutableSet.toImmutableSet());
    }
}
