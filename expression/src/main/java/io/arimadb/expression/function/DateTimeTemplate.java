package io.arimadb.expression.function;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A parsed template of {@code to_char}, {@code to_date} or {@code to_timestamp}. */
record DateTimeTemplate(List<Element> elements) {
    /** Longer keywords precede their prefixes. Each may also be written in lower case. */
    private static final String KEYWORDS =
            "A\\.[DM]\\.|B\\.C\\.|P\\.M\\.|AD|AM|BC|CC|DAY|DDD|DD|DY|D|FF[1-6]|FX|HH24|HH12|HH|IDDD|ID|IW"
                    + "|IYYY|IYY|IY|I|J|MI|MM|MONTH|MON|MS|OF|PM|Q|RM|SSSSS|SSSS|SS|TZH|TZM|TZ|US|WW|W|Y,YYY|YYYY|YYY|YY|Y";

    private static final Pattern ELEMENT = Pattern.compile(
            "(?<prefix>FM|fm|TM|tm|)(?<keyword>Month|Mon|Day|Dy|%s|%s)(?<suffix>TH|th|)|\"(?<quoted>(?:[^\"\\\\]++|\\\\.)*+)\"?|FM|fm|\\\\\"|."
                    .formatted(KEYWORDS, Ascii.toLowerCase(KEYWORDS)),
            Pattern.DOTALL);

    private static final int CACHE_CHARS = 100_000;

    private static final LoadingCache<String, DateTimeTemplate> CACHE = CacheBuilder.newBuilder()
            .maximumWeight(CACHE_CHARS)
            .<String, DateTimeTemplate>weigher((text, _) -> text.length() + 1)
            .build(CacheLoader.from(DateTimeTemplate::parseTemplate));

    /**
     * A field or literal text.
     *
     * @param keyword the field in upper case, or empty for literal text
     * @param text the keyword as it is written, or the literal text
     * @param isCompact whether the prefix FM suppresses padding
     * @param ordinalSuffix {@code TH}, {@code th} or empty
     */
    record Element(String keyword, String text, boolean isCompact, String ordinalSuffix) {
        ArimadbException createUnsupportedError() {
            return new ArimadbException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "the template field \"%s\" is not supported here; put literal text in double quotes"
                            .formatted(text));
        }
    }

    static DateTimeTemplate of(String text) {
        return CACHE.getUnchecked(text);
    }

    private static DateTimeTemplate parseTemplate(String text) {
        List<Element> elements = new ArrayList<>();
        for (Matcher matcher = ELEMENT.matcher(text); matcher.find(); ) {
            String keyword = matcher.group("keyword");
            if (keyword != null) {
                // TM asks for localized names without padding, and the only locale is English.
                String prefix = Ascii.toUpperCase(matcher.group("prefix"));
                boolean isCompact = prefix.equals("FM") || (prefix.equals("TM") && keyword.matches("(?i)month|day"));
                elements.add(new Element(Ascii.toUpperCase(keyword), keyword, isCompact, matcher.group("suffix")));
            } else if (!Ascii.equalsIgnoreCase(matcher.group(), "FM")) {
                String literal = requireNonNullElse(matcher.group("quoted"), matcher.group());
                elements.add(new Element("", literal.replaceAll("\\\\(.)", "$1"), false, ""));
            }
        }
        return new DateTimeTemplate(elements);
    }
}
