package io.arimadb.sql.type;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Looks up time zones by PostgreSQL's naming rules. */
public final class TimeZones {
    private static final ImmutableMap<String, String> IDS_BY_LOWER_CASE =
            Maps.uniqueIndex(ZoneId.getAvailableZoneIds(), Ascii::toLowerCase);
    private static final Pattern HOUR_COUNT = Pattern.compile("[+-]?(0?\\d|1[0-5])(\\.\\d{1,2})?");
    private static final Pattern POSIX_OFFSET =
            Pattern.compile("(?:[a-zA-Z]{3,6}|<[^>]{1,9}>)?([+-]?)(0?\\d|1[0-5])(?::([0-5]\\d))?");

    private TimeZones() {}

    /** Accepts an IANA name in any case, hours east of UTC, or a POSIX offset such as {@code GMT-02:00} (also east). */
    public static Optional<ZoneId> findTimeZone(String name) {
        String id = IDS_BY_LOWER_CASE.get(Ascii.toLowerCase(name));
        if (id != null) {
            return Optional.of(ZoneId.of(id));
        }
        if (HOUR_COUNT.matcher(name).matches()) {
            return Optional.of(ZoneOffset.ofTotalSeconds(60 * (int) Math.round(60 * Double.parseDouble(name))));
        }
        Matcher matcher = POSIX_OFFSET.matcher(name);
        if (!matcher.matches()) {
            return Optional.empty();
        }
        int minutes = 60 * Integer.parseInt(matcher.group(2))
                + (matcher.group(3) == null ? 0 : Integer.parseInt(matcher.group(3)));
        return Optional.of(ZoneOffset.ofTotalSeconds(matcher.group(1).equals("-") ? 60 * minutes : -60 * minutes));
    }
}
