package io.arimadb.cli.load;

import io.arimadb.expression.type.DateTimes;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;

/** The UTC offset of the local times between two clock changes. Consecutive rows rarely need a zone lookup. */
final class OffsetCache {
    private final ZoneRules rules;
    private long offsetMicros;
    /** The bounds, both exclusive, of the local times that have the offset. */
    private long lowerBound;

    private long upperBound;

    OffsetCache(ZoneRules rules) {
        this.rules = rules;
    }

    /** Caches the offset of {@code localMicros}. Returns false at a clock change, both of its local times included. */
    boolean seekOffset(long localMicros) {
        if (localMicros <= lowerBound || localMicros >= upperBound) {
            LocalDateTime localTime = DateTimes.toLocalDateTime(localMicros);
            ZoneOffset offset = rules.getOffset(localTime);
            Instant instant = localTime.toInstant(offset);
            ZoneOffsetTransition previous = rules.previousTransition(instant.plusNanos(1));
            ZoneOffsetTransition next = rules.nextTransition(instant);
            offsetMicros = offset.getTotalSeconds() * DateTimes.MICROS_PER_SECOND;
            lowerBound = previous == null
                    ? Long.MIN_VALUE
                    : DateTimes.toEpochMicros(
                            previous.isGap() ? previous.getDateTimeAfter() : previous.getDateTimeBefore());
            upperBound = next == null
                    ? Long.MAX_VALUE
                    : DateTimes.toEpochMicros(next.isGap() ? next.getDateTimeBefore() : next.getDateTimeAfter());
            // In a gap, the offset above belongs to the times before it, and the bounds to those after it.
            if (rules.getTransition(localTime) != null) {
                upperBound = lowerBound;
            }
        }
        return localMicros > lowerBound && localMicros < upperBound;
    }

    long getOffsetMicros() {
        return offsetMicros;
    }
}
