package io.arimadb.cli.load.text;

import static java.util.stream.Collectors.toSet;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.Maps;
import io.arimadb.cli.client.InvalidInputException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneRules;
import java.util.Comparator;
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
 * regions use, such as CST, has no default meaning. The JDK knows only the current names, so a name's current offset
 * applies to a date only if most of its zones had that offset then. Thread-safe.
 */
public final class ZoneAbbreviations {
    private static final Set<String> ZONE_IDS = ZoneId.getAvailableZoneIds();
    private static final Map<String, String> ZONE_IDS_BY_LOWER_CASE = Maps.uniqueIndex(ZONE_IDS, Ascii::toLowerCase);
    private static final CharMatcher CAPITALS = CharMatcher.inRange('A', 'Z');

    /** A zone's current use of an abbreviation, for {@code offset}. */
    private record Usage(ZoneId zone, ZoneOffset standardOffset, ZoneOffset offset) {
        /** Also holds in the other season, since a file may stay on standard time. */
        boolean isValidAt(LocalDateTime time) {
            ZoneRules rules = zone.getRules();
            return rules.getStandardOffset(time.toInstant(offset)).equals(standardOffset)
                    || rules.isValidOffset(time, offset);
        }

        /** Returns the zone's offsets at {@code time} that are of the abbreviation's season. */
        List<ZoneOffset> findOffsetsAt(LocalDateTime time) {
            boolean isDaylight = !offset.equals(standardOffset);
            return zone.getRules().getValidOffsets(time).stream()
                    .filter(candidate -> zone.getRules().isDaylightSavings(time.toInstant(candidate)) == isDaylight)
                    .toList();
        }
    }

    private record DatedName(String name, LocalDate date) {}

    private final @Nullable ZoneId timeZone;
    private final Map<String, List<Usage>> usagesByName = new ConcurrentHashMap<>();
    private final Map<DatedName, Boolean> validityByDate = new ConcurrentHashMap<>();

    /** The abbreviations of {@code timeZone} take precedence. */
    public ZoneAbbreviations(@Nullable ZoneId timeZone) {
        this.timeZone = timeZone;
    }

    /** Returns the zone with the ID {@code name}, in any case. */
    public static Optional<ZoneId> findRegion(String name) {
        return Optional.ofNullable(ZONE_IDS_BY_LOWER_CASE.get(Ascii.toLowerCase(name)))
                .map(ZoneId::of);
    }

    /** Returns the zones that currently use {@code name}, in its meaning for this file. */
    public List<ZoneId> findZones(String name) {
        return getUsages(name).stream().map(Usage::zone).toList();
    }

    /** Returns nothing if {@code name} is unknown, an offset, or the ID of a zone, as CET and UTC are. */
    public Optional<ZoneOffset> findOffset(String name, LocalDateTime time) {
        List<Usage> usages = findRegion(name).isPresent() ? List.of() : getUsages(name);
        if (usages.isEmpty()) {
            return Optional.empty();
        }
        Usage usage = usages.getFirst();
        boolean isValidInMostZones = validityByDate.computeIfAbsent(
                new DatedName(name, time.toLocalDate()), key -> isValidInMostZones(usages, key.date));
        boolean isOwnName = usage.zone.equals(timeZone);
        List<ZoneOffset> pastOffsets = isOwnName && !isValidInMostZones ? usage.findOffsetsAt(time) : List.of();
        if (pastOffsets.size() == 1) {
            return Optional.of(pastOffsets.getFirst());
        }
        if (pastOffsets.isEmpty() && (isOwnName ? usage.isValidAt(time) : isValidInMostZones)) {
            return Optional.of(usage.offset);
        }
        throw new InvalidInputException(
                "%s now means the offset %s, but may have meant another at this time; %s",
                name,
                usage.offset,
                isOwnName ? "write UTC offsets instead" : "pass the file's region with --time-zone");
    }

    private static boolean isValidInMostZones(List<Usage> usages, LocalDate date) {
        long validCount = usages.stream()
                .filter(usage -> usage.isValidAt(date.atStartOfDay())
                        && usage.isValidAt(date.plusDays(1).atStartOfDay()))
                .count();
        return 2 * validCount > usages.size();
    }

    /** The usages have one offset. That of {@link #timeZone} is first. */
    private List<Usage> getUsages(String name) {
        String upperCaseName = Ascii.toUpperCase(name);
        return name.length() >= 3 && CAPITALS.matchesAllOf(upperCaseName)
                ? usagesByName.computeIfAbsent(upperCaseName, this::lookUpUsages)
                : List.of();
    }

    private List<Usage> lookUpUsages(String name) {
        Optional<Usage> ownUsage = Optional.ofNullable(timeZone).flatMap(zone -> findUsage(zone, name));
        Set<String> areas = findAreas();
        List<Usage> usages = ZONE_IDS.stream()
                .filter(id -> !(areas.contains("America") && isArabian(TimeZone.getTimeZone(id))))
                .flatMap(id -> findUsage(ZoneId.of(id), name).stream())
                .filter(usage -> usage.offset.equals(ownUsage.orElse(usage).offset))
                .sorted(Comparator.comparing(usage -> !usage.zone.equals(timeZone)))
                .toList();
        if (usages.isEmpty() || ownUsage.isPresent() || ZONE_IDS.contains(name)) {
            return usages;
        }
        List<ZoneOffset> offsets =
                usages.stream().map(Usage::offset).distinct().sorted().toList();
        if (offsets.size() > 1) {
            throw new InvalidInputException(
                    "%s can mean the offsets %s; pass the file's region with --time-zone", name, offsets);
        }
        if (!areas.isEmpty() && usages.stream().noneMatch(usage -> areas.contains(getArea(usage.zone.getId())))) {
            throw new InvalidInputException(
                    "%s is not known as an abbreviation in or near %s; if it means the offset %s, load it into a timestamptz column without --time-zone; otherwise write UTC offsets instead",
                    name, timeZone, offsets.getFirst());
        }
        return usages;
    }

    /** Returns the areas of {@link #timeZone} and its aliases, such as America and US; none unless it is a region. */
    private Set<String> findAreas() {
        if (timeZone == null || timeZone.getRules().isFixedOffset()) {
            return Set.of();
        }
        ZoneRules rules = timeZone.getRules();
        return ZONE_IDS.stream()
                .filter(id -> id.contains("/") && ZoneId.of(id).getRules().equals(rules))
                .map(ZoneAbbreviations::getArea)
                .collect(toSet());
    }

    private static String getArea(String zoneId) {
        return zoneId.substring(0, Math.max(0, zoneId.indexOf('/')));
    }

    /** The JDK has no abbreviation for Arabia Standard Time. */
    private static boolean isArabian(TimeZone zone) {
        return zone.getDisplayName(false, TimeZone.LONG, Locale.US).startsWith("Arabia");
    }

    private static Optional<Usage> findUsage(ZoneId zoneId, String name) {
        TimeZone zone = TimeZone.getTimeZone(zoneId);
        ZoneOffset standardOffset = ZoneOffset.ofTotalSeconds(zone.getRawOffset() / 1000);
        if (zone.getDisplayName(false, TimeZone.SHORT, Locale.US).equals(name)
                || (name.equals("AST") && isArabian(zone))) {
            return Optional.of(new Usage(zoneId, standardOffset, standardOffset));
        }
        return zone.useDaylightTime()
                        && zone.getDisplayName(true, TimeZone.SHORT, Locale.US).equals(name)
                ? Optional.of(new Usage(
                        zoneId,
                        standardOffset,
                        ZoneOffset.ofTotalSeconds((zone.getRawOffset() + zone.getDSTSavings()) / 1000)))
                : Optional.empty();
    }
}
