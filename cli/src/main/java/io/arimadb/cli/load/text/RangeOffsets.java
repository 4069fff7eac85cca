package io.arimadb.cli.load.text;

import io.arimadb.cli.client.InvalidInputException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the offset at the start of a range whose zone follows only its end, as in {@code 01:00 - 03:00 EDT}. It differs
 * from the end's if clocks change within the range. Thread-safe.
 */
public final class RangeOffsets {
    /** {@code zone} is the text after the end, which denotes {@code endOffset}. */
    public record Range(LocalDateTime start, LocalDateTime end, String zone, ZoneOffset endOffset) {}

    private record TransitionKey(String zone, ZoneOffset offset, LocalDate date) {}

    private final @Nullable ZoneId timeZone;
    private final ZoneAbbreviations abbreviations;
    private final Map<TransitionKey, List<ZoneOffsetTransition>> transitions = new ConcurrentHashMap<>();

    public RangeOffsets(@Nullable ZoneId timeZone) {
        this.timeZone = timeZone;
        abbreviations = new ZoneAbbreviations(timeZone);
    }

    /** Refuses a range that may contain a clock change, unless it is one of {@code timeZone}. */
    public ZoneOffset findStartOffset(Range range, TimeRanges.Convention convention) {
        ZoneOffset offset = resolveStartOffset(range, convention);
        if (offset.equals(range.endOffset) && isIrregularInRepeatedHour(range, convention)) {
            throw createError(range, "write the offset after both times");
        }
        // Equal times bound the repeated hour, or else a whole day.
        return range.start.equals(range.end) && offset.equals(range.endOffset)
                ? resolveStartOffset(
                        new Range(range.start, range.end.plusDays(1), range.zone, range.endOffset), convention)
                : offset;
    }

    private ZoneOffset resolveStartOffset(Range range, TimeRanges.Convention convention) {
        if (timeZone != null && timeZone.getRules().isValidOffset(range.end, range.endOffset)) {
            Optional<ZoneOffsetTransition> transition = findNextTransition(
                            timeZone, range.start.toLocalDate(), range.endOffset)
                    .filter(candidate -> containsTransition(range, candidate, convention));
            if (transition.isPresent()
                    && isNumeric(range.zone)
                    && mayBeStandardTime(range, transition.get(), convention)) {
                throw createError(range, "write the offset after both times");
            }
            return transition.isPresent() ? timeZone.getRules().getOffset(range.start) : range.endOffset;
        }
        if (getTransitions(range).stream().anyMatch(transition -> containsTransition(range, transition, convention))) {
            throw createError(range, "pass the file's region with --time-zone");
        }
        return range.endOffset;
    }

    /** Returns whether the start occurs twice, and the length is neither the usual one nor a divisor of an hour. */
    private boolean isIrregularInRepeatedHour(Range range, TimeRanges.Convention convention) {
        long minutes = Duration.between(range.start, range.end).toMinutes();
        return !convention.hasOneZone()
                && minutes > 0
                && minutes % PeriodColumns.MINUTES_PER_DAY != convention.usualMinutes()
                && Duration.ofHours(1).toMinutes() % minutes != 0
                && getTransitions(range).stream()
                        .filter(transition -> timeZone == null
                                || transition.equals(timeZone.getRules().getTransition(range.start)))
                        .anyMatch(transition -> !range.start.isBefore(transition.getDateTimeAfter())
                                && range.start.isBefore(transition.getDateTimeBefore()));
    }

    private List<ZoneOffsetTransition> getTransitions(Range range) {
        return transitions.computeIfAbsent(
                new TransitionKey(range.zone, range.endOffset, range.start.toLocalDate()), this::findTransitions);
    }

    private List<ZoneOffsetTransition> findTransitions(TransitionKey key) {
        Stream<ZoneId> zones = isNumeric(key.zone)
                ? ZoneId.getAvailableZoneIds().stream().map(ZoneId::of)
                : abbreviations.findZones(key.zone).stream();
        return zones.filter(zone -> !zone.getId().startsWith("SystemV/"))
                .flatMap(zone -> findNextTransition(zone, key.date, key.offset).stream())
                .distinct()
                .toList();
    }

    /** Returns the transition to {@code offset} among the next two, from the day before {@code date}. */
    private static Optional<ZoneOffsetTransition> findNextTransition(ZoneId zone, LocalDate date, ZoneOffset offset) {
        return Stream.iterate(
                        zone.getRules()
                                .nextTransition(date.minusDays(1).atStartOfDay().toInstant(offset)),
                        Objects::nonNull,
                        transition -> zone.getRules().nextTransition(transition.getInstant()))
                .limit(2)
                .filter(transition -> transition.getOffsetAfter().equals(offset))
                .findFirst();
    }

    /** Without other evidence, a repeated start is its second occurrence, and a column's only abbreviation holds all year. */
    private static boolean containsTransition(
            Range range, ZoneOffsetTransition transition, TimeRanges.Convention convention) {
        if (!range.start.isBefore(transition.getDateTimeBefore())
                || range.end.isBefore(transition.getDateTimeAfter())) {
            return false;
        }
        return !mayBeStandardTime(range, transition, convention)
                || (range.start.isBefore(transition.getDateTimeAfter())
                        && (isNumeric(range.zone) || !convention.hasOneZone()));
    }

    /** Returns false if the range needs the repeated hour for a positive length, or for the column's usual length. */
    private static boolean mayBeStandardTime(
            Range range, ZoneOffsetTransition transition, TimeRanges.Convention convention) {
        long elapsedMinutes = Duration.between(
                        range.start.toInstant(transition.getOffsetBefore()), range.end.toInstant(range.endOffset))
                .toMinutes();
        return transition.isOverlap()
                && range.start.isBefore(range.end)
                && elapsedMinutes % PeriodColumns.MINUTES_PER_DAY != convention.usualMinutes();
    }

    private static boolean isNumeric(String zone) {
        return zone.chars().anyMatch(Character::isDigit);
    }

    private static InvalidInputException createError(Range range, String advice) {
        return new InvalidInputException(
                "clocks may change within this interval, so its start may have another offset than its end; if the file ignores clock changes, pass --time-zone=%s; otherwise %s",
                range.endOffset, advice);
    }
}
