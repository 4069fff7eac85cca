package io.arimadb.sql.query.process;

import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.UUID;

/** The random values of one statement. A {@link RetryingStatement} sends the same seed again, so that its rows repeat. */
final class StatementRandom {
    /** DuckDB's own generator takes a seed of 32 bits, with which different statements would return equal UUIDs. */
    private static final int SEED_BYTES = 20;

    private static final SecureRandom SEED_SOURCE = new SecureRandom();

    private final SecureRandom generator;

    StatementRandom() {
        try {
            // Its output depends only on a seed that is set before the first use.
            generator = SecureRandom.getInstance("SHA1PRNG");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    static byte[] createSeed() {
        byte[] seed = new byte[SEED_BYTES];
        SEED_SOURCE.nextBytes(seed);
        return seed;
    }

    void setSeed(byte[] seed) {
        generator.setSeed(seed);
    }

    double drawDouble() {
        return generator.nextDouble();
    }

    /** Returns a UUID of version 4 and of the variant of RFC 9562. */
    UUID drawUuid() {
        return new UUID((generator.nextLong() & ~0xF000L) | 0x4000L, (generator.nextLong() >>> 2) | Long.MIN_VALUE);
    }
}
