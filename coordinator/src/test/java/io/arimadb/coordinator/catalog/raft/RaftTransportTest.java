package io.arimadb.coordinator.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RaftTransportTest {
    @ParameterizedTest
    @CsvSource({"0, 0, 0", "20, 100, 20", "20, 100000, 5", "2, 2000000, 1"})
    void requestKeepsTheFirstEntryAndThoseWithinTheLimit(int entryCount, int entryBytes, int expectedCount) {
        assertThat(RaftTransport.limitEntries(createRequest(entryCount, entryBytes)))
                .isEqualTo(createRequest(expectedCount, entryBytes));
    }

    private static AppendEntriesRequestProto createRequest(int entryCount, int entryBytes) {
        AppendEntriesRequestProto.Builder request =
                AppendEntriesRequestProto.newBuilder().setLeaderTerm(3);
        for (int index = 0; index < entryCount; index++) {
            request.addEntriesBuilder()
                    .setIndex(index)
                    .getStateMachineLogEntryBuilder()
                    .setLogData(ByteString.copyFrom(new byte[entryBytes]));
        }
        return request.build();
    }
}
