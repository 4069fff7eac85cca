package io.arimadb.benchmarks.survey;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class RankCommandTest {
    @Test
    void trueOrderRanksFirstInASeededSample() {
        assertThat(new CommandLine(new RankCommand()).execute("--cases", "18", "--rows", "5000", "--threads", "3"))
                .isZero();
    }
}
