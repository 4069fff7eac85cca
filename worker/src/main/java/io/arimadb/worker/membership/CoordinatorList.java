package io.arimadb.worker.membership;

import com.google.common.collect.ImmutableSet;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.MessageFile;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.proto.CoordinatorAddresses;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The coordinators that this worker calls: those of the latest list that this process has received, and until then those of its command line and
 * of its file. The file lets it restart after all coordinators of the command line were replaced. Lists are ordered by recovery, and then by
 * generation. Thread-safe.
 */
final class CoordinatorList {
    private static final Logger LOGGER = LoggerFactory.getLogger(CoordinatorList.class);
    private static final MessageFile<CoordinatorAddresses> FORMAT =
            new MessageFile<>(0x41524341, 1, CoordinatorAddresses.parser());

    private final Path file;
    private final Set<NodeAddress> configuredAddresses = new LinkedHashSet<>();
    private final Set<NodeAddress> knownAddresses = new LinkedHashSet<>();
    private final Object fileLock = new Object();
    private volatile CoordinatorAddresses latest = CoordinatorAddresses.getDefaultInstance();
    private boolean hasReceivedList;

    CoordinatorList(Path dataDirectory) {
        file = dataDirectory.resolve("coordinators");
    }

    /** Reads the file. Call it once, before any update. */
    synchronized Set<NodeAddress> listInitialAddresses(List<NodeAddress> configured) {
        configuredAddresses.addAll(configured);
        latest = RpcCalls.call(() -> FORMAT.findMessage(file)).orElse(CoordinatorAddresses.getDefaultInstance());
        knownAddresses.addAll(configuredAddresses);
        knownAddresses.addAll(parseAddresses(latest));
        return listKnownAddresses();
    }

    /** Returns the addresses of the current coordinators. In generation 0, each node's command line may have others for them. */
    synchronized Set<NodeAddress> listCurrentAddresses() {
        return hasReceivedList && latest.getGeneration() != 0
                ? parseAddresses(latest)
                : ImmutableSet.<NodeAddress>builder()
                        .addAll(configuredAddresses)
                        .addAll(parseAddresses(latest))
                        .build();
    }

    /** Also returns the addresses of earlier lists, to which a recovery can return. */
    synchronized Set<NodeAddress> listKnownAddresses() {
        return ImmutableSet.copyOf(knownAddresses);
    }

    long getGeneration() {
        return latest.getGeneration();
    }

    /** Returns whether {@code update} has replaced the current list, which then needs {@link #saveList}. */
    synchronized boolean acceptUpdate(CoordinatorAddresses update) {
        int order = compareWithLatest(update);
        boolean isNeverChanged = update.getGeneration() == 0 && latest.getAddressesCount() == 0;
        if (update.getAddressesCount() == 0 || isNeverChanged || order < 0 || (order == 0 && hasReceivedList)) {
            return false;
        }
        hasReceivedList = true;
        latest = update.toBuilder()
                .setRecoveryTerm(Math.max(update.getRecoveryTerm(), latest.getRecoveryTerm()))
                .build();
        knownAddresses.addAll(parseAddresses(update));
        LOGGER.info("The coordinators are {}", update.getAddressesList());
        return true;
    }

    void saveList() {
        synchronized (fileLock) {
            try {
                FORMAT.replaceFile(file, latest);
            } catch (IOException e) {
                throw new ArimadbException(
                        ErrorCode.IO_ERROR, "cannot write %s: %s".formatted(file, e.getMessage()), e);
            }
        }
    }

    private int compareWithLatest(CoordinatorAddresses update) {
        return update.hasRecoveryTerm() && update.getRecoveryTerm() != latest.getRecoveryTerm()
                ? Long.compare(update.getRecoveryTerm(), latest.getRecoveryTerm())
                : Long.compare(update.getGeneration(), latest.getGeneration());
    }

    private static Set<NodeAddress> parseAddresses(CoordinatorAddresses message) {
        return message.getAddressesList().stream().map(NodeAddress::parse).collect(ImmutableSet.toImmutableSet());
    }
}
