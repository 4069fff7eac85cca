package io.arimadb.cli.load;

import static io.arimadb.cli.load.LoadOptions.formatOption;

import com.google.common.base.Ascii;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.load.TimeParser.ParsedTime;
import io.arimadb.expression.type.DateTimes;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Converts the cells of a temporal column other than the time column. Its order shows nothing, so only the cell or
 * {@code occurrence} resolves a local time that occurs twice.
 */
record SecondaryTimeParser(
        TimeParser parser, String columnName, @Nullable Occurrence occurrence) {
    /** The values of --occurrence. The last three choose the nearest occurrence that is before, at or after the time of the row. */
    enum Occurrence {
        FIRST,
        SECOND,
        BEFORE,
        SAME,
        AFTER
    }

    /** Returns the stored value of {@code text}. {@code rowTime} is null if the time column has no instants, or is not resolved yet. */
    long parseValue(String text, @Nullable Instant rowTime) {
        ParsedTime time = parser.parseTime(text);
        if (time.isInstant() || !parser.isZoned()) {
            return parser.toStoredValue(time);
        }
        LocalDateTime localTime = DateTimes.toLocalDateTime(time.micros());
        ZoneRules rules = parser.getZone().getRules();
        ZoneOffsetTransition transition = rules.getTransition(localTime);
        if (transition != null && transition.isOverlap()) {
            return parser.toStoredValue(
                    time.isRepeat()
                            ? localTime.toInstant(transition.getOffsetAfter())
                            : findOccurrence(localTime, transition, rowTime).orElseThrow(this::createAmbiguityError));
        }
        // The first skipped time can end an interval.
        if (transition != null && !localTime.equals(transition.getDateTimeBefore())) {
            throw new InvalidInputException(
                    "clocks skip this time in %s; if the file ignores clock changes, pass its offset, such as --time-zone=%s",
                    parser.getZone(), transition.getOffsetBefore());
        }
        ZoneOffsetTransition endedTransition = occurrence == Occurrence.AFTER && !time.isRepeat()
                ? rules.getTransition(localTime.minusNanos(1))
                : null;
        if (endedTransition != null && endedTransition.isOverlap()) {
            // An interval that ends when clocks go back may be written with its end on the old clock.
            if (rowTime == null) {
                throw createAmbiguityError();
            }
            Instant change = endedTransition.getInstant();
            if (rowTime.isBefore(change) && !rowTime.isBefore(change.plus(endedTransition.getDuration()))) {
                return parser.toStoredValue(change);
            }
        }
        return parser.toStoredValue(time);
    }

    private Optional<Instant> findOccurrence(
            LocalDateTime localTime, ZoneOffsetTransition transition, @Nullable Instant rowTime) {
        Instant first = localTime.toInstant(transition.getOffsetBefore());
        Instant second = localTime.toInstant(transition.getOffsetAfter());
        Optional<Instant> reference = Optional.ofNullable(rowTime);
        return switch (occurrence) {
            case null -> Optional.empty();
            case FIRST -> Optional.of(first);
            case SECOND -> Optional.of(second);
            case BEFORE ->
                reference.flatMap(
                        time -> Stream.of(second, first).filter(time::isAfter).findFirst());
            case SAME -> reference.filter(time -> time.equals(first) || time.equals(second));
            case AFTER ->
                reference.flatMap(
                        time -> Stream.of(first, second).filter(time::isBefore).findFirst());
        };
    }

    private InvalidInputException createAmbiguityError() {
        return new InvalidInputException(
                "clocks in %s show this time twice%s; for the nearest occurrence after the time of its row, as for an interval's end, pass %s; the other values are before, same, first and second; otherwise write UTC offsets",
                parser.getZone(),
                occurrence == null
                        ? ""
                        : ", and --occurrence " + Ascii.toLowerCase(occurrence.name())
                                + " fits neither, or the time column has no instants",
                formatOption("--occurrence", columnName + "=after"));
    }
}
