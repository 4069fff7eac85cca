package io.arimadb.rpc.fragment;

import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.KeyBoundsMessage;
import io.arimadb.storage.KeyBounds;

/** Converts between {@link KeyBounds} and its message. */
public final class KeyBoundsMessages {
    private KeyBoundsMessages() {}

    public static KeyBoundsMessage toMessage(KeyBounds bounds) {
        return KeyBoundsMessage.newBuilder()
                .setByTime(BlockMessages.toMessage(bounds.byTime()))
                .setBySeries(BlockMessages.toMessage(bounds.bySeries()))
                .build();
    }

    public static KeyBounds fromMessage(KeyBoundsMessage message) {
        return new KeyBounds(
                BlockMessages.fromMessage(message.getByTime()), BlockMessages.fromMessage(message.getBySeries()));
    }
}
