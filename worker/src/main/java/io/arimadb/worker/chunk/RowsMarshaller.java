package io.arimadb.worker.chunk;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.arimadb.rpc.proto.ChunkServiceGrpc;
import io.arimadb.rpc.proto.ChunkServiceGrpc.ChunkServiceBlockingStub;
import io.arimadb.rpc.proto.FetchRowsRequest;
import io.arimadb.rpc.proto.FetchRowsResponse;
import io.grpc.MethodDescriptor;
import io.grpc.stub.ClientCalls;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

/** Parses a {@link FetchRowsResponse} with one copy, into the buffers of {@code lease}. */
record RowsMarshaller(BufferLease lease) implements MethodDescriptor.Marshaller<FetchRowsResponse> {
    private static final int ROWS_TAG =
            (FetchRowsResponse.ENCODED_ROWS_FIELD_NUMBER << 3) | WireFormat.WIRETYPE_LENGTH_DELIMITED;
    private static final MethodDescriptor<FetchRowsRequest, FetchRowsResponse> METHOD =
            ChunkServiceGrpc.getFetchRowsMethod();

    FetchRowsResponse fetchRows(ChunkServiceBlockingStub stub, FetchRowsRequest request) {
        return ClientCalls.blockingUnaryCall(
                stub.getChannel(),
                METHOD.toBuilder().setResponseMarshaller(this).build(),
                stub.getCallOptions(),
                request);
    }

    @Override
    public InputStream stream(FetchRowsResponse response) {
        return METHOD.streamResponse(response);
    }

    @Override
    public FetchRowsResponse parse(InputStream input) {
        FetchRowsResponse.Builder response = FetchRowsResponse.newBuilder();
        try {
            for (int tag = input.read(); tag >= 0; tag = input.read()) {
                if (tag != ROWS_TAG) {
                    throw new IOException("field tag is %d, expected %d".formatted(tag, ROWS_TAG));
                }
                response.addEncodedRows(lease.readBytes(input, CodedInputStream.readRawVarint32(input.read(), input)));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return response.build();
    }
}
