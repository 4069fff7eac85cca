package io.arimadb.cli.load;

import com.google.common.math.LongMath;
import java.util.Arrays;
import java.util.OptionalLong;

/**
 * Finds a key that occurs twice, in bounded memory. It is exact up to {@link #MAX_KEY_COUNT} keys. Beyond that it keeps
 * every occurrence of the keys with the lowest hashes, about half that many at least.
 */
final class DuplicateKeyFinder {
    private static final int MAX_KEY_COUNT = 1 << 21;

    private long[] keys = new long[1 << 10];
    private int keyCount;
    private long maxHash = Long.MAX_VALUE;
    private OptionalLong duplicateKey = OptionalLong.empty();

    void addKey(long key) {
        if (keyCount == MAX_KEY_COUNT && findDuplicateKey().isEmpty()) {
            halveSample();
        }
        if (duplicateKey.isEmpty() && KeySample.hashKey(key) <= maxHash) {
            if (keyCount == keys.length) {
                keys = Arrays.copyOf(keys, 2 * keyCount);
            }
            keys[keyCount++] = key;
        }
    }

    OptionalLong findDuplicateKey() {
        if (duplicateKey.isEmpty()) {
            Arrays.sort(keys, 0, keyCount);
            for (int index = 1; index < keyCount && duplicateKey.isEmpty(); index++) {
                if (keys[index] == keys[index - 1]) {
                    duplicateKey = OptionalLong.of(keys[index]);
                }
            }
        }
        return duplicateKey;
    }

    private void halveSample() {
        while (keyCount == MAX_KEY_COUNT) {
            maxHash = LongMath.mean(Long.MIN_VALUE, maxHash);
            keyCount = 0;
            for (long key : keys) {
                if (KeySample.hashKey(key) <= maxHash) {
                    keys[keyCount++] = key;
                }
            }
        }
    }
}
