package io.arimadb.coordinator.catalog.raft;

import io.arimadb.coordinator.catalog.Catalog;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** The Ratis configuration. */
final class RaftSettings {
    static final int MAX_RECORD_BYTES = Catalog.MAX_RECORD_BYTES;
    /** Fault tests lower this and {@link #SEGMENT_BYTES}, so that short runs write, purge and install snapshots. */
    static final int SNAPSHOT_INTERVAL_ENTRIES = Integer.getInteger("arimadb.snapshotIntervalEntries", 10_000);

    /** A transaction of scattered corrections logs about 400 KB. */
    static final long SNAPSHOT_INTERVAL_BYTES = 16 << 20;

    static final SizeInBytes SEGMENT_BYTES =
            SizeInBytes.valueOf(Integer.getInteger("arimadb.logSegmentBytes", 1 << 20));
    /** Tests that assert an unchanged term set it, so that a scheduling delay on a loaded machine causes no election. */
    static final String ELECTION_TIMEOUT_FACTOR_PROPERTY = "arimadb.electionTimeoutFactor";

    static final Duration MAX_ELECTION_TIMEOUT = Duration.ofSeconds(1);

    static final Duration MIN_ELECTION_TIMEOUT =
            MAX_ELECTION_TIMEOUT.multipliedBy(3).dividedBy(5);
    static final Duration HEARTBEAT_INTERVAL = MIN_ELECTION_TIMEOUT.dividedBy(2);
    static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
    /** A voter needs up to three fsyncs. */
    static final Duration VOTE_TIMEOUT = REQUEST_TIMEOUT.multipliedBy(2);

    /** The slowest link over which a large request still arrives in time. */
    private static final long MIN_BYTES_PER_SECOND = 64 << 10;

    /** The unit of a large request or a snapshot. The slowest link carries one in a heartbeat interval. */
    static final int PART_BYTES = (int) (MIN_BYTES_PER_SECOND * HEARTBEAT_INTERVAL.toMillis() / 1000);

    private RaftSettings() {}

    static Duration getTransferTime(int byteCount) {
        return Duration.ofMillis(byteCount * 1000L / MIN_BYTES_PER_SECOND);
    }

    static RaftProperties createProperties(Path storageDirectory) {
        RaftProperties properties = new RaftProperties();
        // Given only one directory, Ratis takes a failure to list it for a new one, and erases it. The second never
        // exists.
        RaftServerConfigKeys.setStorageDir(
                properties,
                List.of(
                        storageDirectory.toFile(),
                        storageDirectory.resolve("unused").toFile()));
        RaftConfigKeys.Rpc.setType(properties, new RaftTransport.Type());
        configureElections(properties);
        configureLog(properties);
        return properties;
    }

    private static void configureElections(RaftProperties properties) {
        int factor = Integer.getInteger(ELECTION_TIMEOUT_FACTOR_PROPERTY, 1);
        RaftServerConfigKeys.Rpc.setTimeoutMin(properties, toTimeDuration(MIN_ELECTION_TIMEOUT.multipliedBy(factor)));
        RaftServerConfigKeys.Rpc.setTimeoutMax(properties, toTimeDuration(MAX_ELECTION_TIMEOUT.multipliedBy(factor)));
        RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(properties, toTimeDuration(Duration.ofMillis(50)));
        RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(properties, toTimeDuration(Duration.ofMillis(200)));
        RaftServerConfigKeys.Rpc.setSleepTime(properties, toTimeDuration(Duration.ofMillis(100)));
        // A leader that lost its majority may have the only log that can win, so it must campaign again soon.
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(
                properties, toTimeDuration(MAX_ELECTION_TIMEOUT.multipliedBy(2L * factor)));
        // By default, Ratis shuts down for good after a pause of one minute.
        RaftServerConfigKeys.setCloseThreshold(properties, toTimeDuration(Duration.ofDays(365)));
    }

    private static void configureLog(RaftProperties properties) {
        // LogRecovery has cut off any damage. The other policy deletes a segment that it fails to open.
        RaftServerConfigKeys.Log.setCorruptionPolicy(properties, RaftServerConfigKeys.Log.CorruptionPolicy.EXCEPTION);
        // Makes Ratis wait for LogSyncer after its own fsync, and not before it.
        RaftServerConfigKeys.Log.StateMachineData.setSync(properties, false);
        // MessageSerializer admits one append at a time, so Ratis need not order them on another thread.
        RaftServerConfigKeys.Log.setAppendEntriesComposeEnabled(properties, false);
        // Logging the commit index doubles the fsyncs, and a restarted node waits for a leader anyway.
        RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, false);
        RaftServerConfigKeys.Log.setSegmentSizeMax(properties, SEGMENT_BYTES);
        RaftServerConfigKeys.Log.setPreallocatedSize(properties, SEGMENT_BYTES);
        RaftServerConfigKeys.Log.setPurgeUptoSnapshotIndex(properties, true);
        RaftServerConfigKeys.Log.setPurgeGap(properties, 1);
        RaftServerConfigKeys.Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.valueOf(PART_BYTES));
        RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(properties, true);
        // Ratis can only count entries, so it asks after each batch, and RaftStateMachine decides.
        RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(properties, 1);
        RaftServerConfigKeys.Snapshot.setTriggerWhenStopEnabled(properties, false);
        RaftServerConfigKeys.Snapshot.setTriggerWhenRemoveEnabled(properties, false);
        RaftServerConfigKeys.Snapshot.setRetentionFileNum(properties, 2);
    }

    private static TimeDuration toTimeDuration(Duration duration) {
        return TimeDuration.valueOf(duration.toMillis(), TimeUnit.MILLISECONDS);
    }
}
