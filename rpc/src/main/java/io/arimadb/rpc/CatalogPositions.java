package io.arimadb.rpc;

import io.arimadb.rpc.proto.CatalogPosition;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;

/** Operations on {@link CatalogPosition}. */
public final class CatalogPositions {
    public static final MessageFile<CatalogPosition> FILE_FORMAT =
            new MessageFile<>(0x41524350, 2, CatalogPosition.parser());

    /** Raft's order of log entries. */
    public static final Comparator<CatalogPosition> ORDER =
            Comparator.comparingLong(CatalogPosition::getTerm).thenComparingLong(CatalogPosition::getLogIndex);

    private CatalogPositions() {}

    public static boolean isAfter(CatalogPosition position, CatalogPosition other) {
        return ORDER.compare(position, other) > 0;
    }

    public static String describePosition(CatalogPosition position) {
        return "log index %d of %s"
                .formatted(
                        position.getLogIndex(),
                        Instant.EPOCH
                                .plus(position.getTimeMicros(), ChronoUnit.MICROS)
                                .truncatedTo(ChronoUnit.MILLIS));
    }
}
