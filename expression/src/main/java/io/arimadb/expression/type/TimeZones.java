package io.arimadb.expression.type;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Looks up time zones by PostgreSQL's naming rules. The JDK is the only source of their offsets and transitions. */
public final class TimeZones {
    private static final ImmutableMap<String, String> IDS_BY_LOWER_CASE =
            Maps.uniqueIndex(ZoneId.getAvailableZoneIds(), Ascii::toLowerCase);
    private static final Pattern HOUR_COUNT = Pattern.compile("[+-]?(0?\\d|1[0-5])(\\.\\d{1,2})?");
    private static final Pattern POSIX_OFFSET =
            Pattern.compile("(?:[a-zA-Z]{3,6}|<[^>]{1,9}>)?([+-]?)(0?\\d|1[0-5])(?::([0-5]\\d))?");

    /** The form of PostgreSQL's other abbreviations, and of a POSIX rule for summer time. */
    private static final Pattern UNSUPPORTED_ZONE = Pattern.compile(
            "[a-z]{2,5}t|ms[dk]|bra|[a-z]{3,6}[+-]?[\\d:]{1,8}[a-z]{3,6}[\\w,.:/+-]{0,50}", Pattern.CASE_INSENSITIVE);

    /** The common abbreviations, with the meanings of PostgreSQL's default set: IST is Israel's, and CST American. */
    private static final ImmutableMap<String, ZoneId> OFFSETS_BY_ABBREVIATION = indexAbbreviations("""
            Z=Z ZULU=Z UT=Z UTC=Z GMT=Z WET=Z BST=+01 CET=+01 MET=+01 MEZ=+01 WAT=+01 CEST=+02 MEST=+02 MESZ=+02 EET=+02
            IST=+02 SAST=+02 EAT=+03 EEST=+03 IDT=+03 PKT=+05 ICT=+07 AWST=+08 HKT=+08 MYT=+08 PHT=+08 JST=+09 KST=+09
            ACST=+09:30 AEST=+10 ACDT=+10:30 AEDT=+11 NZST=+12 NZDT=+13 BRST=-02 NDT=-02:30 ADT=-03 BRT=-03 NST=-03:30
            AST=-04 EDT=-04 CDT=-05 EST=-05 CST=-06 MDT=-06 MST=-07 PDT=-07 AKDT=-08 PST=-08 AKST=-09 HST=-10""");

    private TimeZones() {}

    /** Resolves the TimeZone setting: an IANA name in any case, hours east of UTC, or a POSIX offset. */
    public static Optional<ZoneId> findTimeZone(String name) {
        return HOUR_COUNT.matcher(name).matches()
                ? Optional.of(ZoneOffset.ofTotalSeconds(60 * (int) Math.round(60 * Double.parseDouble(name))))
                : findRegionOrOffset(name);
    }

    /** Resolves a zone in a literal or a function's argument, where an abbreviation is a fixed offset, even CET. */
    static Optional<ZoneId> findNamedZone(String name) {
        ZoneId offset = OFFSETS_BY_ABBREVIATION.get(Ascii.toUpperCase(name));
        Optional<ZoneId> zone = offset != null ? Optional.of(offset) : findRegionOrOffset(name);
        if (zone.isEmpty() && UNSUPPORTED_ZONE.matcher(name).matches()) {
            throw new ArimadbException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "time zone \"%s\" is not supported; use a name such as Australia/Melbourne".formatted(name));
        }
        return zone;
    }

    /** Resolves the zone of AT TIME ZONE, or throws. */
    public static ZoneId getNamedZone(String name) {
        return findNamedZone(name)
                .orElseThrow(() -> new ArimadbException(
                        ErrorCode.INVALID_PARAMETER_VALUE,
                        "time zone %s not recognized; use a name such as Australia/Melbourne"
                                .formatted(TextValues.quoteForMessage(name))));
    }

    /** A POSIX offset counts westward, so {@code UTC+3} is three hours behind UTC. */
    private static Optional<ZoneId> findRegionOrOffset(String name) {
        String id = IDS_BY_LOWER_CASE.get(Ascii.toLowerCase(name));
        if (id != null) {
            return Optional.of(ZoneId.of(id));
        }
        // The time zone database also has these three as names, but the JDK omits them.
        if (Set.of("EST", "MST", "HST").contains(Ascii.toUpperCase(name))) {
            return Optional.ofNullable(OFFSETS_BY_ABBREVIATION.get(Ascii.toUpperCase(name)));
        }
        Matcher matcher = POSIX_OFFSET.matcher(name);
        if (!matcher.matches()) {
            return Optional.empty();
        }
        int minutes = 60 * Integer.parseInt(matcher.group(2))
                + (matcher.group(3) == null ? 0 : Integer.parseInt(matcher.group(3)));
        return Optional.of(ZoneOffset.ofTotalSeconds(matcher.group(1).equals("-") ? 60 * minutes : -60 * minutes));
    }

    private static ImmutableMap<String, ZoneId> indexAbbreviations(String entries) {
        return ImmutableMap.copyOf(Maps.transformValues(
                Splitter.on(CharMatcher.whitespace()).withKeyValueSeparator('=').split(entries), ZoneOffset::of));
    }
}
