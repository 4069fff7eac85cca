package io.arimadb.coordinator.catalog.raft.witness;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.grpc.Channel;
import io.grpc.ClientInterceptors;
import io.grpc.Metadata;
import io.grpc.stub.MetadataUtils;
import java.util.Objects;
import java.util.Optional;

/** Keeps the calls of each generation of coordinators apart, since its majorities and terms are its own. Generation 0 sends no header. */
public final class GenerationCheck {
    private static final Metadata.Key<String> GENERATION_KEY =
            Metadata.Key.of("arimadb-generation", Metadata.ASCII_STRING_MARSHALLER);

    private GenerationCheck() {}

    static Channel attachGeneration(Channel channel, long generation) {
        if (generation == 0) {
            return channel;
        }
        Metadata headers = new Metadata();
        headers.put(GENERATION_KEY, Long.toString(generation));
        return ClientInterceptors.intercept(channel, MetadataUtils.newAttachHeadersInterceptor(headers));
    }

    /** Returns the error for a call with {@code headers}, unless it is of {@code generation}. */
    public static Optional<ArimadbException> findMismatch(Metadata headers, long generation) {
        return Optional.of(Objects.requireNonNullElse(headers.get(GENERATION_KEY), "0"))
                .filter(callerGeneration -> !callerGeneration.equals(Long.toString(generation)))
                .map(callerGeneration -> new ArimadbException(
                        ErrorCode.UNAVAILABLE,
                        "the caller has the coordinators of log index %s, and the receiver those of log index %d"
                                .formatted(callerGeneration, generation)));
    }
}
