package io.arimadb.storage.codec;

import io.arimadb.storage.KeyValueBuffer;

/** Encodes runs of (key, value) pairs: a varint count, the keys, then the values. Not thread-safe. */
public final class KeyValueCodec {
    private static final int MAX_RUN_LENGTH = 1 << 26;

    private final LongCodec keyCodec = new LongCodec();
    private final DoubleCodec valueCodec = new DoubleCodec();

    /** Writes {@code count} pairs from {@code offset} as one run. Sorted keys take the least space. */
    public void encode(KeyValueBuffer pairs, int offset, int count, ByteWriter output) {
        output.writeVarint(count);
        keyCodec.encode(pairs.getKeys(), offset, count, output);
        valueCodec.encode(pairs.getValues(), offset, count, output);
    }

    /** Appends the next run of {@code input} to {@code pairs}. */
    public void decode(ByteReader input, KeyValueBuffer pairs) {
        int count = input.readBoundedVarint("run length", MAX_RUN_LENGTH);
        int offset = pairs.size();
        pairs.resize(offset + count);
        keyCodec.decode(input, pairs.getKeys(), offset, count);
        valueCodec.decode(input, pairs.getValues(), offset, count);
    }
}
