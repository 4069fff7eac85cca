package io.arimadb.sql.query.syntax;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.sql.type.TextValues;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Translates the templates of {@code to_char} to formats of {@code strftime}. */
final class DateTemplates {
    private static final ImmutableMap<String, String> FORMATS_BY_FIELD = ImmutableMap.copyOf(
            Splitter.on(CharMatcher.whitespace()).withKeyValueSeparator('=').split("""
            YYYY=%Y YY=%y MM=%m Mon=%b DD=%d DDD=%j Dy=%a IYYY=%G IW=%V ID=%u
            HH24=%H HH12=%I HH=%I MI=%M SS=%S MS=%g US=%f AM=%p PM=%p"""));

    /** Matches a quoted literal (group 1), other literal text (group 2), or a field. */
    private static final Pattern ELEMENT =
            Pattern.compile("\"([^\"]*)\"|([^A-Za-z0-9\"]+)|YYYY|IYYY|SSSS|HH24|HH12|DDD|Mon|..?");

    private DateTemplates() {}

    static String toStrftimeFormat(String template) {
        return ELEMENT.matcher(template).replaceAll(match -> {
            String literal = match.group(1) != null ? match.group(1) : match.group(2);
            String format = literal != null ? literal.replace("%", "%%") : FORMATS_BY_FIELD.get(match.group());
            if (format == null) {
                throw new ArimadbException(
                        ErrorCode.FEATURE_NOT_SUPPORTED,
                        "the to_char template %s is not supported; its fields must be among %s"
                                .formatted(TextValues.quoteForMessage(template), FORMATS_BY_FIELD.keySet()));
            }
            return Matcher.quoteReplacement(format);
        });
    }
}
