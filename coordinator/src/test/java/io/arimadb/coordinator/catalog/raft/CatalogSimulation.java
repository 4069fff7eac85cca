package io.arimadb.coordinator.catalog.raft;

import static io.arimadb.coordinator.catalog.UserIdentity.FIRST_ADMINISTRATOR;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.CatalogStateMachine;
import io.arimadb.coordinator.catalog.CoordinatorChanges;
import io.arimadb.coordinator.catalog.CoordinatorSet;
import io.arimadb.coordinator.catalog.User;
import io.arimadb.coordinator.config.CoordinatorConfig.Peer;
import io.arimadb.rpc.CatalogPositions;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.rpc.proto.CatalogPosition;
import io.arimadb.rpc.proto.CatalogRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Seeded histories of {@link ModelCoordinator}s and their witnesses, with crashes, partitions, lost and old disks, and changes of the coordinators.
 * Every read must include everything that was confirmed before it, which is what P3 and P7 need of the catalog. A created user stands for a
 * write or a fit's outcome. Only one disk is bad at a time, and never the only copy.
 */
final class CatalogSimulation {
    private static final int PHASE_COUNT = 25;
    private static final int MAX_RECOVERY_ROUND_COUNT = 60;
    private static final int SESSION_BOOT_ID = 1;

    /** A rule that the model omits, to show that the checks notice. */
    enum PlantedFault {
        NONE,
        NO_WITNESS_SURVEY,
        SINGLE_COMMIT_WITHOUT_QUORUM,
        START_WITHOUT_COPIES,
        ADMISSION_OF_ANY_PROCESS,
        NO_DIRECTORY_ID,
        NO_START_TRANSFER,
        SURVEY_IGNORES_DOMINANT_ZONE,
        STATES_ORDERED_BY_INDEX
    }

    /** What a run has covered. */
    enum Event {
        GROWTH,
        SHRINKAGE,
        REPLACEMENT,
        EMPTY_DISK,
        OLD_DISK,
        DISK_OF_EARLIER_GENERATION,
        READ,
        ROLLBACK_ALARM,
        START_TRANSFER
    }

    final PlantedFault plantedFault;
    final Multiset<Event> events = EnumMultiset.create(Event.class);

    private final Random random;
    private final Path directory;
    private final boolean isSingle;
    private final Map<Peer, ModelCoordinator> machinesByAddress = new LinkedHashMap<>();
    private final Map<Peer, List<ModelCoordinator.Disk>> oldDisksByAddress = new HashMap<>();
    private final List<Witness> witnesses = new ArrayList<>();
    private List<Peer> currentPeers;
    private long currentGeneration;
    private CatalogPosition acknowledged = CatalogPosition.getDefaultInstance();
    private boolean toleratesBadDisk;
    private boolean hasBadDisk;
    private boolean hasDominantZone;
    private long nanos;
    private long lastId;

    private static final class Witness {
        CatalogPosition position = CatalogPosition.getDefaultInstance();
        /** On no coordinator's side, it is down. */
        int side;
    }

    /** With {@code isSingle} the cluster keeps one coordinator, whose disk is rolled back too. That may stop it, but must not be served. */
    CatalogSimulation(long seed, PlantedFault plantedFault, Path directory, boolean isSingle) throws IOException {
        this.isSingle = isSingle;
        this.plantedFault = plantedFault;
        this.directory = directory;
        random = new Random(new Random(seed).nextLong());
        currentPeers = createAddresses(List.of(), isSingle ? 1 : 1 + 2 * random.nextInt(3));
        ModelEntry first = createCluster(1 + random.nextInt(6), 1 + random.nextInt(4));
        for (int id = 0; id < currentPeers.size(); id++) {
            addMachine(id, currentPeers).startWithLog(first);
        }
    }

    void run() throws IOException {
        for (int phase = 0; phase < PHASE_COUNT; phase++) {
            for (int faultCount = random.nextInt(4); faultCount > 0; faultCount--) {
                injectFault();
            }
            for (int stepCount = random.nextInt(120); stepCount > 0; stepCount--) {
                runRandomStep();
            }
            if (toleratesBadDisk && !hasBadDisk && random.nextInt(4) == 0) {
                checkProgressWithout(chooseElement(listMembers()));
            }
            if (random.nextInt(4) == 0 && !recoverCluster()) {
                return;
            }
        }
        var _ = recoverCluster();
    }

    long getNanos() {
        return nanos;
    }

    long createId() {
        return ++lastId;
    }

    CatalogRecord createRecord(CatalogCommand command, long generation) {
        long sequence = createId();
        return CatalogRecord.newBuilder()
                .setFormatVersion(CatalogStateMachine.MAX_FORMAT_VERSION)
                .setBootId(SESSION_BOOT_ID)
                .setSequence(sequence)
                .setFirstPendingSequence(sequence)
                .setNonce(random.nextLong() | 1)
                .setGeneration(generation)
                .setCommand(command)
                .build();
    }

    Optional<ModelCoordinator> findReachable(ModelCoordinator caller, Peer address) {
        return Optional.ofNullable(machinesByAddress.get(address))
                .filter(machine -> machine.isUp && machine.side == caller.side);
    }

    /** Returns the workers that then have the position of {@code caller}, or a later one of its history. */
    Set<Integer> savePosition(ModelCoordinator caller) {
        CatalogPosition position = caller.state.getLineage().position();
        Set<Integer> savedIds = new TreeSet<>();
        for (int index = 0; index < witnesses.size(); index++) {
            Witness witness = witnesses.get(index);
            if (witness.side == caller.side) {
                witness.position = CatalogPositions.isAfter(position, witness.position) ? position : witness.position;
                if (witness.position.getIncarnation() == position.getIncarnation()) {
                    savedIds.add(index + 1);
                }
            }
        }
        return savedIds;
    }

    /** Returns the workers that give no answer. */
    Set<Integer> reportPositions(ModelCoordinator caller) {
        Set<Integer> missingIds = new TreeSet<>();
        for (int index = 0; index < witnesses.size(); index++) {
            if (witnesses.get(index).side == caller.side) {
                var _ = caller.exchangePosition(index + 1, witnesses.get(index).position);
            } else {
                missingIds.add(index + 1);
            }
        }
        return missingIds;
    }

    private ModelEntry createCluster(int workerCount, int zoneCount) {
        List<CatalogCommand> commands = new ArrayList<>(List.of(
                CatalogCommand.newBuilder()
                        .setStartSession(CatalogCommand.StartSession.getDefaultInstance())
                        .build(),
                CatalogCommands.createCluster("simulation", 3, 1024, "verifier")));
        hasDominantZone = workerCount >= 5 && random.nextBoolean();
        for (int index = 0; index < workerCount; index++) {
            witnesses.add(new Witness());
            int zone = hasDominantZone ? Math.max(0, index + 3 - workerCount) : index % zoneCount;
            commands.add(
                    CatalogCommands.registerWorker(new NodeAddress("worker", index), "zone" + zone, "disk" + index));
        }
        ModelEntry log = ModelEntry.EMPTY_LOG;
        for (CatalogCommand command : commands) {
            log = log.appendRecord(1, createRecord(command, 0));
        }
        return log;
    }

    private List<Peer> createAddresses(List<Peer> kept, int count) {
        return IntStream.range(0, count)
                .mapToObj(id -> id < kept.size() ? kept.get(id) : createAddress())
                .toList();
    }

    private Peer createAddress() {
        NodeAddress address = new NodeAddress("machine" + createId(), 1);
        return new Peer(address, address);
    }

    private ModelCoordinator addMachine(int id, List<Peer> commandLine) {
        ModelCoordinator machine =
                new ModelCoordinator(this, id, commandLine, directory.resolve("history" + createId()));
        machinesByAddress.put(machine.address, machine);
        return machine;
    }

    private List<ModelCoordinator> listMembers() {
        return currentPeers.stream().map(machinesByAddress::get).toList();
    }

    private <T> T chooseElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private void injectFault() throws IOException {
        ModelCoordinator member = chooseElement(listMembers());
        switch (random.nextInt(7)) {
            case 0 -> member.crash();
            case 1, 2 -> partitionNetwork();
            case 3 -> healNetwork();
            case 4 -> startAllMachines();
            default -> replaceDisk(member);
        }
    }

    private void replaceDisk(ModelCoordinator member) throws IOException {
        if (hasBadDisk || !(isSingle ? oldDisksByAddress.containsKey(member.address) : toleratesBadDisk)) {
            return;
        }
        hasBadDisk = true;
        List<ModelCoordinator.Disk> oldDisks = oldDisksByAddress.getOrDefault(member.address, List.of());
        boolean isEmpty = !isSingle && (oldDisks.isEmpty() || random.nextInt(4) == 0);
        member.replaceDisk(
                isEmpty
                        ? ModelCoordinator.Disk.createEmpty(currentPeers)
                        : chooseElement(oldDisks.subList(Math.max(0, oldDisks.size() - 3), oldDisks.size())));
        member.side = random.nextInt(2);
        member.start();
        events.add(isEmpty ? Event.EMPTY_DISK : Event.OLD_DISK);
        if (!isEmpty && member.getGeneration() < currentGeneration) {
            events.add(Event.DISK_OF_EARLIER_GENERATION);
        }
    }

    private void runRandomStep() throws IOException {
        ModelCoordinator machine = chooseElement(List.copyOf(machinesByAddress.values()));
        nanos += Duration.ofMillis(random.nextInt(400)).toNanos();
        if (!machine.isUp) {
            return;
        }
        switch (random.nextInt(16)) {
            case 0, 1, 2 -> machine.exchangeStatuses();
            case 3 -> machine.campaign();
            case 4, 5, 6 -> machine.replicateLog();
            case 7, 8 -> writeAndConfirm(machine);
            case 9, 10 -> checkRead(machine);
            case 11, 12 -> {
                if (checkGeneration(machine) && random.nextBoolean()) {
                    injectFault();
                }
            }
            case 13 -> {
                if (proposeChange(machine) && random.nextBoolean()) {
                    partitionNetwork();
                }
            }
            case 14 ->
                oldDisksByAddress
                        .computeIfAbsent(machine.address, _ -> new ArrayList<>())
                        .add(machine.copyDisk());
            default -> sendHeartbeat(machine, random.nextInt(witnesses.size()));
        }
    }

    private void sendHeartbeat(ModelCoordinator machine, int workerIndex) {
        Witness witness = witnesses.get(workerIndex);
        if (witness.side == machine.side) {
            witness.position = machine.exchangePosition(workerIndex + 1, witness.position);
        }
    }

    private void writeAndConfirm(ModelCoordinator machine) {
        CatalogPosition previous = machine.state.getLineage().position();
        machine.appendCommand(
                CatalogCommands.createUser(FIRST_ADMINISTRATOR, User.create("user" + createId(), "verifier", false)));
        machine.replicateLog();
        machine.replicateLog();
        CatalogPosition position = machine.state.getLineage().position();
        if (!position.equals(previous) && !machine.isSealed() && machine.confirmState()) {
            if (CatalogPositions.isAfter(position, acknowledged)) {
                assertIncludesAcknowledged(machine.state, "a confirmed commit");
                acknowledged = position;
            }
        }
    }

    private void checkRead(ModelCoordinator machine) {
        machine.readState().ifPresent(state -> {
            events.add(Event.READ);
            assertIncludesAcknowledged(state, "a read");
        });
    }

    private void assertIncludesAcknowledged(CatalogState state, String description) {
        assertThat(state.getLineage().includesRecord(acknowledged.getIncarnation(), acknowledged.getLogIndex()))
                .as(
                        "%s at index %d includes the acknowledged index %d: %s",
                        description, state.getLogIndex(), acknowledged.getLogIndex(), machinesByAddress.values())
                .isTrue();
    }

    /** Returns whether a generation has started. */
    private boolean checkGeneration(ModelCoordinator machine) throws IOException {
        machine.checkGeneration();
        CoordinatorSet latest = machine.getLatestSet();
        if (latest.getGeneration() > currentGeneration) {
            int growth = latest.members().size() - currentPeers.size();
            events.add(growth > 0 ? Event.GROWTH : growth < 0 ? Event.SHRINKAGE : Event.REPLACEMENT);
            currentGeneration = latest.getGeneration();
            currentPeers = latest.getPeers();
            return true;
        }
        return false;
    }

    /** Returns whether the planner has accepted a change. */
    private boolean proposeChange(ModelCoordinator leader) throws IOException {
        int count = 1 + 2 * random.nextInt(3);
        if (isSingle || !leader.isLeader || leader.readState().isEmpty() || (count == 1 && hasBadDisk)) {
            return false;
        }
        List<Peer> peers = new ArrayList<>(createAddresses(leader.getPeers(), count));
        if (count > 1 && count == leader.getPeers().size()) {
            peers.set(random.nextInt(count), createAddress());
        }
        for (int id = 0; id < count; id++) {
            if (!machinesByAddress.containsKey(peers.get(id))) {
                ModelCoordinator added = addMachine(id, peers);
                added.side = leader.side;
                added.start();
            }
        }
        ChangePlanner planner = new ChangePlanner(
                leader.id,
                leader.getPeers(),
                leader.getSet(),
                leader.state,
                (_, peer) -> findReachable(leader, peer)
                        .map(machine -> CompletableFuture.completedFuture(machine.getProfile()))
                        .orElseGet(() -> CompletableFuture.failedFuture(
                                new ArimadbException(ErrorCode.UNAVAILABLE, "unreachable"))));
        try {
            leader.appendCommand(CoordinatorChanges.createCommand(
                    FIRST_ADMINISTRATOR, leader.getGeneration(), planner.planMembers(peers)));
            toleratesBadDisk &= count > 1;
            return true;
        } catch (ArimadbException e) {
            assertThat(e.getCode()).isEqualTo(ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE);
            return false;
        }
    }

    private void partitionNetwork() {
        machinesByAddress.values().forEach(machine -> machine.side = random.nextInt(2));
        if (hasDominantZone) {
            int dominantSide = random.nextInt(2);
            for (int index = 0; index < witnesses.size(); index++) {
                witnesses.get(index).side = index < witnesses.size() - 2 ? dominantSide : 1 - dominantSide;
            }
            return;
        }
        int workerSide = random.nextInt(4);
        witnesses.forEach(witness -> witness.side = workerSide < 2 ? workerSide : random.nextInt(3));
    }

    private void healNetwork() {
        machinesByAddress.values().forEach(machine -> machine.side = 0);
        witnesses.forEach(witness -> witness.side = 0);
    }

    private void startAllMachines() throws IOException {
        for (ModelCoordinator machine : machinesByAddress.values()) {
            if (!machine.isUp) {
                machine.start();
            }
        }
    }

    /**
     * Ends the faults, and requires every coordinator to serve again. Returns false where the cluster rightly waits for an operator: an old disk has
     * undone a commit that was never confirmed.
     */
    private boolean recoverCluster() throws IOException {
        healNetwork();
        startAllMachines();
        for (int round = 0; round < MAX_RECOVERY_ROUND_COUNT; round++) {
            runRound();
            List<ModelCoordinator> members = listMembers();
            if (members.stream().allMatch(member -> isServing(member, members.getFirst().log))) {
                hasBadDisk = false;
                toleratesBadDisk = members.size() > 1;
                machinesByAddress.keySet().retainAll(currentPeers);
                return true;
            }
            if (hasBadDisk && members.stream().anyMatch(ModelCoordinator::hasFoundRollback) && round > 10) {
                events.add(Event.ROLLBACK_ALARM);
                return false;
            }
            runElections();
        }
        throw new AssertionError("the cluster makes no progress without faults: " + machinesByAddress.values());
    }

    /** Ends all faults but the crash of {@code stopped}, which is a minority of every set since the last {@link #recoverCluster}. */
    private void checkProgressWithout(ModelCoordinator stopped) throws IOException {
        healNetwork();
        startAllMachines();
        stopped.crash();
        for (int round = 0; round < MAX_RECOVERY_ROUND_COUNT; round++) {
            runRound();
            if (listMembers().stream()
                    .anyMatch(member -> member.isUp && member.readState().isPresent() && member.confirmState())) {
                return;
            }
            runElections();
        }
        throw new AssertionError(
                "the cluster makes no progress without one coordinator: " + machinesByAddress.values());
    }

    private void runRound() throws IOException {
        nanos += Duration.ofSeconds(1).toNanos();
        for (ModelCoordinator machine : machinesByAddress.values()) {
            if (machine.isUp) {
                var _ = checkGeneration(machine);
                machine.exchangeStatuses();
                machine.replicateLog();
                checkRead(machine);
            }
        }
    }

    private void runElections() {
        machinesByAddress.values().stream()
                .filter(machine -> machine.isUp && random.nextBoolean() && !hasLeader(machine.getGeneration()))
                .forEach(ModelCoordinator::campaign);
    }

    private boolean hasLeader(long generation) {
        return machinesByAddress.values().stream()
                .anyMatch(machine -> machine.isLeader && machine.isVoter() && machine.getGeneration() == generation);
    }

    private boolean isServing(ModelCoordinator member, ModelEntry log) {
        return member.getGeneration() == currentGeneration
                && !member.isSealed()
                && member.log.equals(log)
                && member.readState().equals(Optional.of(log.state));
    }
}
