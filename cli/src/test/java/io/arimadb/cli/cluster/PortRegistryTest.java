package io.arimadb.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PortRegistryTest {
    @TempDir
    Path directory;

    @Test
    void avoidsALowEphemeralRange() throws IOException {
        assertThat(listPorts("16384\t32767\n")).startsWith(32768).endsWith(65535);
    }

    @Test
    void avoidsTheDefaultEphemeralRange() throws IOException {
        assertThat(listPorts("32768\t60999\n")).startsWith(17000).containsSequence(32767, 61000);
    }

    @Test
    void usesAllPortsIfAllAreEphemeral() throws IOException {
        assertThat(listPorts("1024\t65535\n")).startsWith(17000).hasSize(65536 - 17000);
    }

    @Test
    void staysBelowTheUsualRangesWithoutTheFile() throws IOException {
        assertThat(PortRegistry.listCandidatePorts(directory.resolve("missing")))
                .startsWith(17000)
                .endsWith(32767);
    }

    private int[] listPorts(String ephemeralRange) throws IOException {
        return PortRegistry.listCandidatePorts(Files.writeString(directory.resolve("range"), ephemeralRange));
    }
}
