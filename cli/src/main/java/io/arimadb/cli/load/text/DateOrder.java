package io.arimadb.cli.load.text;

import java.time.LocalDate;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The order of day, month and year in a date of three numbers. */
public enum DateOrder {
    DMY,
    MDY,
    YMD;

    /** Names the fields whose position differs among {@code orders}, which are two or three. */
    public static String describeAmbiguousFields(Set<DateOrder> orders) {
        if (!orders.contains(YMD)) {
            return "day and month";
        }
        return orders.contains(MDY) ? "day, month and year" : "day and year";
    }

    /** Returns whether each of the three {@code fields} is in its range, even if the month lacks that day. */
    boolean isPlausible(List<String> fields) {
        int month = Integer.parseInt(fields.get(name().indexOf('M')));
        List<String> inJanuary = new ArrayList<>(fields);
        inJanuary.set(name().indexOf('M'), "1");
        return month >= 1 && month <= 12 && findDate(inJanuary).isPresent();
    }

    /** Returns the date that the three {@code fields} denote in this order. Two-digit years are 1970 to 2069. */
    Optional<LocalDate> findDate(List<String> fields) {
        String yearField = fields.get(name().indexOf('Y'));
        int year = Integer.parseInt(yearField);
        int month = Integer.parseInt(fields.get(name().indexOf('M')));
        int day = Integer.parseInt(fields.get(name().indexOf('D')));
        if (yearField.length() == 2) {
            year += year < 70 ? 2000 : 1900;
        } else if (yearField.length() != 4) {
            return Optional.empty();
        }
        return month >= 1 && month <= 12 && YearMonth.of(year, month).isValidDay(day)
                ? Optional.of(LocalDate.of(year, month, day))
                : Optional.empty();
    }
}
