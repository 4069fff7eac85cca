package io.arimadb.coordinator.fit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MemoryKillsTest {
    private static final String KEY = "1-1000-0";
    private static final long START_MIB = 300;

    @TempDir
    Path directory;

    @Test
    void killsAtOneRisingSizeAddUp() throws IOException {
        for (long killMib : new long[] {700, 680, 705, 690}) {
            runUntilKill(killMib, 0);
        }

        MemoryKills kills = restartProcess();

        assertThat(kills.countKills(KEY)).isEqualTo(MemoryKills.MAX_KILL_COUNT);
        assertThat(restartProcess().countKills(KEY)).isEqualTo(MemoryKills.MAX_KILL_COUNT);
        kills.retainKills("1-1000-1"::equals);
        assertThat(restartProcess().countKills(KEY)).isZero();
    }

    /** These are the last samples of a coordinator that was killed at 700 MiB each time. */
    @Test
    void sampleFarBelowTheLimitDoesNotRestartTheCount() throws IOException {
        for (long sampleMib : new long[] {481, 679, 669, 697, 568}) {
            runUntilKill(sampleMib, 0);
        }

        assertThat(restartProcess().countKills(KEY)).isEqualTo(MemoryKills.MAX_KILL_COUNT);
    }

    /** These last samples also preceded kills at 700 MiB, on a loaded machine. */
    @Test
    void sampleNearTheLimitDoesNotRestartTheCountAfterLowSamples() throws IOException {
        for (long sampleMib : new long[] {556, 547, 746, 693}) {
            runUntilKill(sampleMib, 0);
        }

        assertThat(restartProcess().countKills(KEY)).isEqualTo(MemoryKills.MAX_KILL_COUNT);
    }

    @Test
    void killAtAnotherSizeRestartsTheCount() throws IOException {
        for (long killMib : new long[] {700, 700, 700, 1000}) {
            runUntilKill(killMib, 0);
        }

        assertThat(restartProcess().countKills(KEY)).isOne();
    }

    @Test
    void killAtASteadyOrSmallSizeDoesNotCount() throws IOException {
        runUntilKill(700, MemoryKills.RISING_SAMPLE_COUNT);
        runUntilKill(START_MIB + 100, 0);

        assertThat(restartProcess().countKills(KEY)).isZero();
    }

    @Test
    void sampleThatAPowerLossHasDamagedDoesNotCount() throws IOException {
        runUntilKill(700, 0);
        Files.write(directory.resolve("sample"), new byte[] {0, -1, 0});

        assertThat(restartProcess().countKills(KEY)).isZero();
    }

    private void runUntilKill(long peakMib, int steadySampleCount) throws IOException {
        MemoryKills kills = restartProcess();
        kills.addSample(Set.of(KEY), START_MIB);
        for (int index = 0; index <= steadySampleCount; index++) {
            kills.addSample(Set.of(KEY), peakMib);
        }
    }

    private MemoryKills restartProcess() throws IOException {
        MemoryKills kills = new MemoryKills(directory);
        kills.loadFiles(true);
        return kills;
    }
}
