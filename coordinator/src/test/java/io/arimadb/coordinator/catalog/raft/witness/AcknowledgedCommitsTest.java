package io.arimadb.coordinator.catalog.raft.witness;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.CatalogStateMachine;
import io.arimadb.rpc.proto.CatalogRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AcknowledgedCommitsTest {
    /** The leader has applied the records 1 to 5, of which those from 4 on are of term 2. */
    @ParameterizedTest
    @CsvSource({
        "2, 5 5, 5",
        "2, 9 9, 5",
        "2, 5 4, 4",
        "2, 5 -1, 0",
        "1, 5 5, 3",
        "2, 5 5 4 5, 4",
        "2, 5 5 4 -1, 0",
        "2, 5 5 -1 -1, 0",
    })
    void confirmsWhatAllCoordinatorsHave(long term, String followerIndexes, long expectedIndex, @TempDir Path directory)
            throws IOException {
        List<Long> syncedIndexes =
                Stream.of(followerIndexes.split(" ")).map(Long::valueOf).toList();
        DiskHistoryStore history = new DiskHistoryStore(directory.resolve("history"), 0, syncedIndexes.size() + 1);
        AcknowledgedCommits commits = new AcknowledgedCommits(history, syncedIndexes.size() + 1);
        CatalogState state = CatalogState.EMPTY;
        for (int logIndex = 1; logIndex <= 5; logIndex++) {
            state = CatalogStateMachine.applyRecord(
                    state, CatalogRecord.newBuilder().setNonce(logIndex).build(), logIndex < 4 ? 1 : 2, logIndex);
            commits.addState(state);
        }
        var watch = history.watchConfirmation(4);

        commits.confirmCommits(term, syncedIndexes);

        assertThat(history.getConfirmedCommit().getLogIndex()).isEqualTo(expectedIndex);
        assertThat(watch.isDone()).isEqualTo(expectedIndex >= 4);
    }
}
