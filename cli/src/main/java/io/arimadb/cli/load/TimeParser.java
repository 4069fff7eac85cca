package io.arimadb.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.load.text.DateFormat;
import io.arimadb.cli.load.text.DateFormats;
import io.arimadb.cli.load.text.RangeOffsets;
import io.arimadb.cli.load.text.TimeRanges;
import io.arimadb.cli.load.text.ZoneAbbreviations;
import io.arimadb.expression.type.DateTimeParser;
import io.arimadb.expression.type.DateTimes;
import io.arimadb.storage.ColumnType;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneRules;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Converts the cells of one temporal column to stored values: days or microseconds since 1970.
 *
 * @param timeZone the zone of text without an offset, which a timestamptz column requires for such text
 */
record TimeParser(
        ColumnType type,
        DateFormat format,
        @Nullable ZoneId timeZone,
        ZoneAbbreviations abbreviations,
        RangeOffsets rangeOffsets) {
    private static final CharMatcher ZONE_PADDING = CharMatcher.anyOf("() ");
    private static final Pattern PREFIXED_OFFSET = Pattern.compile("(?i)(UTC?|GMT) ?(?<offset>[-+][\\d:]+)");

    /**
     * A time as a cell states it.
     *
     * @param micros since 1970 UTC if {@code isInstant}, and otherwise on the local clock
     * @param isRepeat whether a suffix marks the second occurrence of a local time
     */
    record ParsedTime(long micros, boolean isInstant, boolean isRepeat) {}

    TimeParser(ColumnType type, DateFormat format, @Nullable ZoneId timeZone) {
        this(type, format, timeZone, new ZoneAbbreviations(timeZone), new RangeOffsets(timeZone));
    }

    /** Returns whether a time such as 2024-01-31 13:30:00 means only itself, as opposed to a range's start or an invalid serial number. */
    boolean readsIsoTimes() {
        return format.ranges() == TimeRanges.Kind.NONE && format.serialEpoch() == null;
    }

    ParsedTime parseTime(String text) {
        if (!readsIsoTimes()) {
            return parseText(text, format);
        }
        if (DateFormats.hasCanonicalLayout(text, text.length())) {
            return new ParsedTime(parseLocalMicros(text), false, false);
        }
        int offsetIndex = text.length() - "+01:00".length();
        if (type == ColumnType.TIMESTAMPTZ
                && DateFormats.hasCanonicalLayout(text, offsetIndex)
                && (text.charAt(offsetIndex) == '+' || text.charAt(offsetIndex) == '-')) {
            return new ParsedTime(parseInstantMicros(text), true, false);
        }
        return parseIsoText(format.toIsoText(text));
    }

    /** Parses a time, or the start of a range. */
    ParsedTime parseText(String text, DateFormat textFormat) {
        ParsedTime time = parseIsoText(textFormat.toIsoText(text));
        if (!time.isInstant || textFormat.ranges() == TimeRanges.Kind.NONE) {
            return time;
        }
        return TimeRanges.findRangeWithEndZone(text)
                .filter(range -> range.zone().indexOf('/') < 0)
                .map(range -> resolveRangeStart(range, time.micros, textFormat))
                .orElse(time);
    }

    /** {@code assumedMicros} is the start of {@code range} at the offset of its end. */
    private ParsedTime resolveRangeStart(TimeRanges.RangeText range, long assumedMicros, DateFormat textFormat) {
        long startMicros = parseLocalMicros(DateFormats.toIsoText(range.start(), textFormat.order()));
        LocalDateTime start = DateTimes.toLocalDateTime(startMicros);
        RangeOffsets.Range localRange = new RangeOffsets.Range(
                start,
                TimeRanges.parseEnd(range.end(), start, textFormat.order()),
                ZONE_PADDING.trimFrom(range.zone()),
                ZoneOffset.ofTotalSeconds((int) ((startMicros - assumedMicros) / DateTimes.MICROS_PER_SECOND)));
        ZoneOffset offset = rangeOffsets.findStartOffset(localRange, textFormat.rangeConvention());
        return new ParsedTime(DateTimes.toEpochMicros(start.toInstant(offset)), true, false);
    }

    /**
     * Refuses to drop an offset, as PostgreSQL would: that creates duplicates and gaps. A zero offset is no exception,
     * since a timestamp column may hold local times, and Parquet stores every instant in UTC.
     */
    private ParsedTime parseIsoText(String text) {
        int zoneIndex = DateFormats.findZoneIndex(text);
        if (zoneIndex == text.length()) {
            return new ParsedTime(parseLocalMicros(text), false, false);
        }
        String zone = ZONE_PADDING.trimFrom(text.substring(zoneIndex));
        if (DateFormats.isRepeatMarker(zone)) {
            return new ParsedTime(parseLocalMicros(text.substring(0, zoneIndex)), false, true);
        }
        if (zone.indexOf('/') >= 0 && timeZone != null && Ascii.equalsIgnoreCase(zone, timeZone.getId())) {
            return new ParsedTime(parseLocalMicros(text.substring(0, zoneIndex)), false, false);
        }
        long micros =
                parseInstantMicros(text.substring(0, zoneIndex) + resolveZone(zone, text.substring(0, zoneIndex)));
        if (type != ColumnType.TIMESTAMPTZ
                && timeZone == null
                && (type == ColumnType.TIMESTAMP || micros != parseLocalMicros(text.substring(0, zoneIndex)))) {
            throw new InvalidInputException(
                    "a column of type %s cannot store an offset; use timestamptz, or convert to local times with --time-zone, which takes a region or UTC",
                    type.getSqlName());
        }
        return new ParsedTime(micros, true, false);
    }

    long toStoredValue(ParsedTime time) {
        if (time.isRepeat && !isZoned()) {
            throw new InvalidInputException(
                    "the suffix marks the hour that repeats when clocks go back; pass the file's zone with --time-zone, and use a timestamptz column");
        }
        if (!time.isInstant) {
            checkAcceptsLocalTimes();
        }
        long micros = time.micros;
        if (timeZone != null && type == ColumnType.TIMESTAMPTZ && !time.isInstant) {
            micros = DateTimes.toEpochMicros(DateTimes.toInstant(DateTimes.toLocalDateTime(micros), timeZone));
        } else if (timeZone != null && type != ColumnType.TIMESTAMPTZ && time.isInstant) {
            micros = DateTimes.toEpochMicros(LocalDateTime.ofInstant(DateTimes.toInstant(micros), timeZone));
        }
        return type == ColumnType.DATE ? toEpochDay(micros) : micros;
    }

    long toStoredValue(Instant instant) {
        return toStoredValue(new ParsedTime(DateTimes.toEpochMicros(instant), true, false));
    }

    /** Refuses an offset that is not that of {@link #timeZone} on the date. Many programs write a plain date with Z. */
    LocalDate parseDate(String text) {
        String isoText = format.toIsoText(text);
        String localText = isoText.substring(0, DateFormats.findZoneIndex(isoText));
        long localMicros = parseLocalMicros(isoText);
        LocalDate date = LocalDate.ofEpochDay(toEpochDay(localMicros));
        String zone = ZONE_PADDING.trimFrom(isoText.substring(localText.length()));
        if (zone.isEmpty() || (timeZone != null && Ascii.equalsIgnoreCase(zone, timeZone.getId()))) {
            return date;
        }
        ZoneOffset offset = ZoneOffset.ofTotalSeconds(
                (int) ((localMicros - parseInstantMicros(localText + resolveZone(zone, localText)))
                        / DateTimes.MICROS_PER_SECOND));
        ZoneRules rules = getZone().getRules();
        if (!offset.equals(ZoneOffset.UTC)
                && !offset.equals(rules.getOffset(date.atStartOfDay()))
                && !offset.equals(rules.getOffset(date.atTime(LocalTime.NOON)))) {
            throw new InvalidInputException(
                    "the date has the offset %s, which its times would lose; pass --time-zone with the file's region, or --time-zone=%1$s if all dates have that offset",
                    offset);
        }
        return date;
    }

    /** Returns the time as {@code text} writes it, without its offset or zone. */
    LocalDateTime parseLocalTime(String text) {
        return DateFormats.parseLocalTime(format.toIsoText(text));
    }

    boolean isStartOfDay(String text) {
        return parseLocalTime(text).toLocalTime().equals(LocalTime.MIDNIGHT);
    }

    /** A table does not record the zone of its earlier loads, so any default could shift the times. */
    void checkAcceptsLocalTimes() {
        if (type == ColumnType.TIMESTAMPTZ && timeZone == null) {
            throw new InvalidInputException(
                    "the time has no offset, but its column has the type timestamptz; pass its zone with --time-zone, which takes a region or UTC");
        }
    }

    /** Returns whether local times are converted to instants by the rules of --time-zone. */
    boolean isZoned() {
        return type == ColumnType.TIMESTAMPTZ && timeZone != null;
    }

    ZoneId getZone() {
        return timeZone == null ? ZoneOffset.UTC : timeZone;
    }

    /** Returns {@code zone} in a form that the SQL parser reads as files mean it. SQL takes UTC+1 for west of Greenwich. */
    private String resolveZone(String zone, String localTime) {
        if (zone.isEmpty() || !Character.isLetter(zone.charAt(0)) || zone.equals("Z")) {
            return zone;
        }
        if (zone.indexOf('/') >= 0) {
            Optional<ZoneId> region = ZoneAbbreviations.findRegion(zone);
            if (region.isPresent()
                    && region.get().getRules().getTransition(DateTimes.toLocalDateTime(parseLocalMicros(localTime)))
                            != null) {
                throw new InvalidInputException(
                        "clocks in %s skip this time or show it twice; to resolve it by the order of the rows, pass --time-zone %1$s",
                        region.get());
            }
            return zone;
        }
        Matcher prefixed = PREFIXED_OFFSET.matcher(zone);
        if (prefixed.matches()) {
            return prefixed.group("offset");
        }
        if (CharMatcher.inRange('0', '9').matchesAnyOf(zone)
                && ZoneAbbreviations.findRegion(zone).isEmpty()) {
            throw new InvalidInputException(
                    "the zone %s is ambiguous; write an offset such as +01:00 or UTC+01:00", zone);
        }
        return abbreviations
                .findOffset(zone, DateTimes.toLocalDateTime(parseLocalMicros(localTime)))
                .map(ZoneOffset::getId)
                .orElse(zone);
    }

    private static long parseInstantMicros(String isoText) {
        byte[] bytes = isoText.getBytes(UTF_8);
        return DateTimeParser.parseTimestampWithZone(bytes, 0, bytes.length, ZoneOffset.UTC);
    }

    private static long parseLocalMicros(String isoText) {
        byte[] bytes = isoText.getBytes(UTF_8);
        return DateTimeParser.parseTimestamp(bytes, 0, bytes.length);
    }

    private static long toEpochDay(long localMicros) {
        if (localMicros % DateTimes.MICROS_PER_DAY != 0) {
            throw new InvalidInputException("expected a date without a time of day");
        }
        return localMicros / DateTimes.MICROS_PER_DAY;
    }
}
