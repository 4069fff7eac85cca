package io.arimadb.coordinator.catalog.raft;

import static com.google.common.base.Preconditions.checkState;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.arimadb.coordinator.catalog.raft.witness.Quorum;
import io.arimadb.coordinator.config.CoordinatorConfig;
import io.arimadb.model.series.ChunkBoundaries;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.rpc.proto.CoordinatorStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Raft catalogs in one JVM, on real sockets and directories, with a pausable link for each direction of calls. */
final class CatalogCluster implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final String HOST = "127.0.0.1";
    /** Each start binds a new port, so no link leads to the former port of a stopped node, which any process may take. */
    private static final int NO_PORT = 0;

    private static final int MAX_COORDINATOR_COUNT = 5;
    private static final int MIN_ATTEMPT_COUNT = 6;

    private final Path directory;
    private final RaftCatalog[] catalogs;
    private final PausableLink[][] links;
    private final List<PausableLink> replacedLinks = new ArrayList<>();

    /** The length of the command line's list of coordinators at the next start. */
    int configuredCount;

    boolean overridesAddresses;

    record Replacement(RaftCatalog catalog, CoordinatorConfig.Peer peer) implements AutoCloseable {
        @Override
        public void close() {
            catalog.close();
        }
    }

    CatalogCluster(Path directory, int coordinatorCount) throws IOException {
        this.directory = directory;
        configuredCount = coordinatorCount;
        catalogs = new RaftCatalog[MAX_COORDINATOR_COUNT];
        links = new PausableLink[MAX_COORDINATOR_COUNT][MAX_COORDINATOR_COUNT];
        for (PausableLink[] outgoing : links) {
            for (int id = 0; id < outgoing.length; id++) {
                outgoing[id] = new PausableLink(NO_PORT);
            }
        }
        startNodes(IntStream.range(0, coordinatorCount).toArray());
        Arrays.stream(catalogs, 0, coordinatorCount).forEach(RaftCatalog::read);
    }

    /** Returns the addresses that the first {@code count} coordinators have for themselves. After a change, all callers use their links. */
    List<CoordinatorConfig.Peer> listOwnAddresses(int count) {
        return IntStream.range(0, count).mapToObj(id -> toPeer(links[id][id])).toList();
    }

    /** Gives the stopped coordinator {@code id} new addresses. Its earlier ones, which running coordinators still use, lead nowhere. */
    void changeAddresses(int id) throws IOException {
        for (PausableLink[] outgoing : links) {
            replacedLinks.add(outgoing[id]);
            outgoing[id] = new PausableLink(NO_PORT);
        }
    }

    RaftCatalog getCatalog(int id) {
        return catalogs[id];
    }

    NodeAddress getAddress(int id) {
        return new NodeAddress(HOST, catalogs[id].getRaftPort());
    }

    Path getDataDirectory(int id) {
        return directory.resolve("coordinator-" + id);
    }

    void startNodes(int... ids) {
        for (int id : ids) {
            List<CoordinatorConfig.Peer> peers = overridesAddresses
                    ? listOwnAddresses(configuredCount)
                    : Arrays.stream(links[id], 0, configuredCount)
                            .map(CatalogCluster::toPeer)
                            .toList();
            catalogs[id] = startCatalog(getDataDirectory(id), id, peers);
            setTargetPort(id, catalogs[id].getRaftPort());
        }
    }

    /** Starts a second process for {@code id}, with an empty directory and a new address. */
    Replacement startReplacement(int id) throws IOException {
        PausableLink link = new PausableLink(NO_PORT);
        replacedLinks.add(link);
        List<CoordinatorConfig.Peer> peers = new ArrayList<>(listOwnAddresses(configuredCount));
        peers.set(id, toPeer(link));
        RaftCatalog catalog = startCatalog(directory.resolve("replacement-" + id), id, peers);
        link.setTargetPort(catalog.getRaftPort());
        return new Replacement(catalog, peers.get(id));
    }

    void stopNodes(int... ids) {
        Arrays.stream(ids).forEach(id -> setTargetPort(id, NO_PORT));
        Arrays.stream(ids)
                .parallel()
                .mapToObj(id -> catalogs[id])
                .filter(Objects::nonNull)
                .forEach(RaftCatalog::close);
        Arrays.stream(ids).forEach(id -> catalogs[id] = null);
    }

    int waitForLeader() {
        return await().atMost(TIMEOUT)
                .until(this::findLeader, Optional::isPresent)
                .orElseThrow()
                .getCoordinatorId();
    }

    /** Repeats {@code command} until one leader has committed it in its epoch, and returns the index of its last record. */
    @CanIgnoreReturnValue
    long executeOnLeader(CatalogCommand command) {
        return await().atMost(TIMEOUT)
                .ignoreExceptions()
                .until(
                        () -> {
                            RaftCatalog leader = getCatalog(waitForLeader());
                            long epoch = leader.getNode().getLeaderEpoch();
                            checkState(epoch != 0);
                            leader.executeAsLeader(epoch, command);
                            return leader.getLocalState()
                                    .getLineage()
                                    .position()
                                    .getLogIndex();
                        },
                        _ -> true);
    }

    Optional<CoordinatorStatus> findLeader() {
        return Quorum.findConfirmedLeader(
                Arrays.stream(catalogs)
                        .filter(Objects::nonNull)
                        .map(RaftCatalog::getStatus)
                        .toList(),
                configuredCount);
    }

    /** Waits until the senders have tried enough messages to {@code recipientId} for several elections or appends. */
    void waitForRaftAttempts(int recipientId, int... senderIds) {
        LongSupplier attemptCount = () -> Arrays.stream(senderIds)
                .mapToLong(id -> catalogs[id].getNode().getTransport().getAttemptCount(recipientId))
                .sum();
        long expectedCount = attemptCount.getAsLong() + (long) MIN_ATTEMPT_COUNT * senderIds.length;
        await().atMost(TIMEOUT).until(() -> attemptCount.getAsLong() >= expectedCount);
    }

    PausableLink getLink(int senderId, int recipientId) {
        return links[senderId][recipientId];
    }

    void setOutgoingPaused(int id, boolean isPaused) {
        Arrays.stream(links[id]).forEach(link -> link.setPaused(isPaused));
    }

    void setIsolated(int id, boolean isIsolated) {
        setOutgoingPaused(id, isIsolated);
        Arrays.stream(links).forEach(outgoing -> outgoing[id].setPaused(isIsolated));
    }

    void eraseDisk(int id) throws IOException {
        MoreFiles.deleteRecursively(getDataDirectory(id), RecursiveDeleteOption.ALLOW_INSECURE);
    }

    Map<Path, byte[]> copyDisk(int id) throws IOException {
        Map<Path, byte[]> contents = new HashMap<>();
        for (Path file : listFiles(id, "")) {
            contents.put(file, Files.readAllBytes(file));
        }
        return contents;
    }

    void restoreDisk(int id, Map<Path, byte[]> contents) throws IOException {
        eraseDisk(id);
        restoreFiles(contents);
    }

    /** Returns no file if the catalog's directory has none of that name. */
    Map<Path, byte[]> copyFile(int id, String name) throws IOException {
        Path file = getDataDirectory(id).resolve("catalog").resolve(name);
        return Files.exists(file) ? Map.of(file, Files.readAllBytes(file)) : Map.of();
    }

    static void restoreFiles(Map<Path, byte[]> contents) throws IOException {
        for (var file : contents.entrySet()) {
            MoreFiles.createParentDirectories(file.getKey());
            Files.write(file.getKey(), file.getValue());
        }
    }

    /** Tolerates the temporary files of a running node, on which {@link Files#walk} fails if they vanish. */
    List<Path> listFiles(int id, String namePrefix) {
        return Streams.stream(MoreFiles.fileTraverser().depthFirstPreOrder(getDataDirectory(id)))
                .filter(file -> Files.isRegularFile(file)
                        && file.getFileName().toString().startsWith(namePrefix))
                .toList();
    }

    @Override
    public void close() throws IOException {
        stopNodes(IntStream.range(0, catalogs.length).toArray());
        for (PausableLink link : Stream.concat(Arrays.stream(links).flatMap(Arrays::stream), replacedLinks.stream())
                .toList()) {
            link.close();
        }
    }

    private RaftCatalog startCatalog(Path dataDirectory, int id, List<CoordinatorConfig.Peer> peers) {
        return RaftCatalog.start(
                new CoordinatorConfig(
                        dataDirectory,
                        id,
                        HOST,
                        0,
                        0,
                        peers,
                        3,
                        ChunkBoundaries.DEFAULT_CHUNK_ROWS,
                        "verifier",
                        TIMEOUT,
                        null,
                        overridesAddresses),
                TIMEOUT);
    }

    private static CoordinatorConfig.Peer toPeer(PausableLink link) {
        NodeAddress address = new NodeAddress(HOST, link.getPort());
        return new CoordinatorConfig.Peer(address, address);
    }

    private void setTargetPort(int id, int port) {
        Arrays.stream(links).forEach(outgoing -> outgoing[id].setTargetPort(port));
    }
}
