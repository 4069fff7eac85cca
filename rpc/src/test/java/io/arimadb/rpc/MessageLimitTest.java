package io.arimadb.rpc;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.proto.Acknowledgement;
import io.arimadb.rpc.proto.BlockData;
import io.arimadb.rpc.proto.BlockIdMessage;
import io.arimadb.rpc.proto.BlockServiceGrpc;
import io.grpc.stub.StreamObserver;
import java.util.List;
import org.junit.jupiter.api.Test;

class MessageLimitTest {
    private final BlockData oversized = BlockData.newBuilder()
            .setData(ByteString.copyFrom(new byte[Transport.MAX_MESSAGE_BYTES + 1]))
            .build();

    @Test
    void oversizedRequestsAndResponsesAreNotRetryable() {
        var service = new BlockServiceGrpc.BlockServiceImplBase() {
            @Override
            public void readBlock(BlockIdMessage request, StreamObserver<BlockData> observer) {
                RpcCalls.respond(observer, () -> oversized);
            }

            @Override
            public void writeBlock(BlockData request, StreamObserver<Acknowledgement> observer) {
                RpcCalls.respond(observer, Acknowledgement::getDefaultInstance);
            }
        };
        try (RpcServer server = RpcServer.start("127.0.0.1", 0, null, List.of(service));
                RpcChannels channels = new RpcChannels(null)) {
            var stub = BlockServiceGrpc.newBlockingStub(
                    channels.getChannel(new NodeAddress("127.0.0.1", server.getPort())));

            assertThatThrownBy(() -> RpcCalls.call(() -> stub.readBlock(BlockIdMessage.getDefaultInstance())))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED)
                    .hasMessageContaining("limit of 67108864 bytes");
            assertThatThrownBy(() -> RpcCalls.call(() -> stub.writeBlock(oversized)))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED);
        }
    }
}
