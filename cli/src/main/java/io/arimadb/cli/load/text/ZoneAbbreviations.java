package io.arimadb.cli.load.text;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.Maps;
import io.arimadb.cli.client.InvalidInputException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TimeZone;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The offsets of abbreviations such as EDT, from the JDK's zone names. Unlike in SQL, an abbreviation that several
 * regions use, such as CST, has no default meaning. Thread-safe.
 */
public final class ZoneAbbreviations {
    private static final Set<String> ZONE_IDS = ZoneId.getAvailableZoneIds();
    private static final Map<String, String> ZONE_IDS_BY_LOWER_CASE = Maps.uniqueIndex(ZONE_IDS, Ascii::toLowerCase);
    private static final CharMatcher CAPITALS = CharMatcher.inRange('A', 'Z');

    private final @Nullable ZoneId timeZone;
    private final Map<String, Optional<ZoneOffset>> offsets = new ConcurrentHashMap<>();

    /** The abbreviations of {@code timeZone} take precedence. */
    public ZoneAbbreviations(@Nullable ZoneId timeZone) {
        this.timeZone = timeZone;
    }

    /** Returns the zone with the ID {@code name}, in any case. */
    public static Optional<ZoneId> findRegion(String name) {
        return Optional.ofNullable(ZONE_IDS_BY_LOWER_CASE.get(Ascii.toLowerCase(name)))
                .map(ZoneId::of);
    }

    /** Returns nothing if {@code name} is unknown, an offset, or the ID of a zone, as CET and UTC are. */
    public Optional<ZoneOffset> findOffset(String name) {
        return name.length() >= 3 && CAPITALS.matchesAllOf(name) && !ZONE_IDS.contains(name)
                ? offsets.computeIfAbsent(name, this::lookUpOffset)
                : Optional.empty();
    }

    private Optional<ZoneOffset> lookUpOffset(String name) {
        List<ZoneOffset> candidates = timeZone == null ? List.of() : findOffsets(timeZone, name);
        if (candidates.isEmpty()) {
            candidates = ZONE_IDS.stream()
                    .flatMap(id -> findOffsets(ZoneId.of(id), name).stream())
                    .distinct()
                    .sorted()
                    .toList();
        }
        if (candidates.size() > 1) {
            throw new InvalidInputException(
                    "%s can mean the offsets %s; pass the file's region with --time-zone", name, candidates);
        }
        return candidates.stream().findFirst();
    }

    private static List<ZoneOffset> findOffsets(ZoneId zoneId, String name) {
        TimeZone zone = TimeZone.getTimeZone(zoneId);
        if (zone.getDisplayName(false, TimeZone.SHORT, Locale.US).equals(name)) {
            return List.of(ZoneOffset.ofTotalSeconds(zone.getRawOffset() / 1000));
        }
        return zone.useDaylightTime()
                        && zone.getDisplayName(true, TimeZone.SHORT, Locale.US).equals(name)
                ? List.of(ZoneOffset.ofTotalSeconds((zone.getRawOffset() + zone.getDSTSavings()) / 1000))
                : List.of();
    }
}
