package io.arimadb.sql.query.syntax;

import com.google.common.primitives.Longs;
import io.arimadb.common.ArimadbException;
import io.arimadb.expression.type.DateTimeWords;
import io.arimadb.expression.type.PgType;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;

/** Gives the string literals of a view the values that they had at CREATE VIEW, once their types are known. */
public final class ViewLiterals {
    private static final String TIME_ZONE = "creation_time_zone";
    private static final String DATE = "creation_date";

    private ViewLiterals() {}

    /** Records in each string literal of {@code query} that it was written in {@code timeZone} on {@code date}. */
    public static void markLiterals(Node query, ZoneId timeZone, LocalDate date) {
        String dateText = date.toString();
        query.visitPostOrder(node -> {
            if (node.findLiteral("STRING").isPresent()) {
                node.getNode("literal").setField(TIME_ZONE, timeZone.getId()).setField(DATE, dateText);
            } else if (node.hasClass("CAST") && node.getNode("child").hasType("ARRAY_CONSTRUCTOR")) {
                convertElements(node);
            }
        });
    }

    /**
     * Returns a text that has the same value of {@code type} in every session and on every day, if {@code literal} is marked.
     *
     * @param text that of {@code literal}, or of an element of it
     */
    public static String convertText(Node literal, String text, PgType type) {
        if (!literal.hasValue(TIME_ZONE)
                || (type != PgType.DATE && type != PgType.TIMESTAMP && type != PgType.TIMESTAMPTZ)) {
            return text;
        }
        String absoluteText = DateTimeWords.findRelativeDate(text, LocalDate.parse(literal.getText(DATE)))
                .map(LocalDate::toString)
                .orElse(text);
        return type == PgType.TIMESTAMPTZ
                ? type.formatText(type.parseText(absoluteText, ZoneId.of(literal.getText(TIME_ZONE))), ZoneOffset.UTC)
                : absoluteText;
    }

    /**
     * As {@link #convertText}, for a time whose type is unknown until the statement runs. The result has the local time and its offset,
     * which a date and a timestamp ignore. An integer and a text that is no time are returned unchanged.
     */
    public static String convertTimeText(Node literal, String text) {
        if (!literal.hasValue(TIME_ZONE) || Longs.tryParse(text.strip()) != null) {
            return text;
        }
        String absoluteText = convertText(literal, text, PgType.TIMESTAMP);
        ZoneId timeZone = ZoneId.of(literal.getText(TIME_ZONE));
        try {
            LocalDateTime local = (LocalDateTime) PgType.TIMESTAMP.parseText(absoluteText, timeZone);
            Instant instant = (Instant) PgType.TIMESTAMPTZ.parseText(absoluteText, timeZone);
            long offsetSeconds = local.toEpochSecond(ZoneOffset.UTC) - instant.getEpochSecond();
            return PgType.TIMESTAMPTZ.formatText(instant, ZoneOffset.ofTotalSeconds(Math.toIntExact(offsetSeconds)));
        } catch (ArimadbException e) {
            return text;
        }
    }

    /** PostgreSQL gives the elements of {@code ARRAY[...]::type[]} their type directly, whereas the translator casts an array of text. */
    private static void convertElements(Node cast) {
        PgType elementType = TypeNames.findType(cast.getNode("type_expr"))
                .map(PgType::getElementType)
                .orElse(PgType.TEXT);
        for (Node element : cast.getNode("child").getNodes("children")) {
            element.findLiteral("STRING")
                    .ifPresent(text -> element.getNode("literal")
                            .setField("text", convertText(element.getNode("literal"), text, elementType)));
        }
    }
}
