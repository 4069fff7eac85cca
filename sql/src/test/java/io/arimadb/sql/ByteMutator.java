package io.arimadb.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;

/** Seeded mutation of valid input, for fuzz tests. */
public final class ByteMutator {
    private static final byte[] BOUNDARY_BYTES =
            Bytes.concat(new byte[] {0, 1, 4, 8, 127, -128, -1}, "\n\r\t \"'\\,;()$-e9".getBytes(UTF_8));

    private ByteMutator() {}

    /** Returns a copy of {@code input} with one to three replacements, deletions or duplications. */
    public static byte[] mutateBytes(byte[] input, Random random) {
        List<Byte> bytes = new ArrayList<>(Bytes.asList(input));
        for (int count = random.nextInt(1, 4); count > 0 && !bytes.isEmpty(); count--) {
            int index = random.nextInt(bytes.size());
            List<Byte> range = bytes.subList(index, Math.min(bytes.size(), index + random.nextInt(1, 12)));
            switch (random.nextInt(4)) {
                case 0 -> bytes.set(index, (byte) random.nextInt());
                case 1 -> bytes.set(index, BOUNDARY_BYTES[random.nextInt(BOUNDARY_BYTES.length)]);
                case 2 -> range.clear();
                default -> bytes.addAll(random.nextInt(bytes.size()), List.copyOf(range));
            }
        }
        return Bytes.toArray(bytes);
    }

    /** Runs {@code parser} on mutations, each of which it must accept or refuse with a user error; counts the latter. */
    public static int countRefusedMutations(byte[] input, int mutationCount, Consumer<byte[]> parser) {
        Random random = new Random(Arrays.hashCode(input));
        int refusedCount = 0;
        for (int index = 0; index < mutationCount; index++) {
            byte[] mutated = mutateBytes(input, random);
            try {
                parser.accept(mutated);
            } catch (RuntimeException e) {
                if (!(e instanceof ArimadbException error)
                        || error.getCode().getCategory() != ErrorCode.Category.USER) {
                    throw new AssertionError("input " + HexFormat.of().formatHex(mutated), e);
                }
                refusedCount++;
            }
        }
        return refusedCount;
    }
}
