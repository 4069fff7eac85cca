package io.arimadb.expression.function;

import com.google.common.base.Strings;
import io.arimadb.expression.SqlLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The operators and functions that take a {@link Regex}. */
final class RegexFunctions {
    private static final Pattern REFERENCE = Pattern.compile("\\\\([1-9&\\\\])");

    private RegexFunctions() {}

    public static boolean hasMatch(String text, String pattern, String flags) {
        return Regex.ofNonGlobal(pattern, flags).hasMatch(text);
    }

    /** Returns the groups of the first match, or the whole match if the pattern has none. */
    public static @Nullable List<@Nullable String> findGroups(String text, String pattern, String flags) {
        Regex regex = Regex.ofNonGlobal(pattern, flags);
        List<MatchResult> matches = regex.findMatches(text, 1);
        if (matches.isEmpty()) {
            return null;
        }
        List<@Nullable String> groups = regex.getGroups(text, matches.getFirst());
        return groups.size() == 1 ? groups : groups.subList(1, groups.size());
    }

    public static String replaceMatches(String text, String pattern, String replacement, String flags) {
        StringBuilder result = new StringBuilder();
        int position = 0;
        Regex regex = Regex.of(pattern, flags);
        boolean hasReference = REFERENCE.matcher(replacement).find();
        for (MatchResult match : regex.findMatches(text, flags.contains("g") ? Integer.MAX_VALUE : 1)) {
            result.append(text, position, match.start());
            List<@Nullable String> groups = hasReference ? regex.getGroups(text, match) : List.of();
            Matcher reference = REFERENCE.matcher(replacement);
            while (reference.find()) {
                reference.appendReplacement(
                        result, Matcher.quoteReplacement(resolveReference(reference.group(1), groups)));
                SqlLimits.checkLimit(
                        "the length of a regexp_replace result", result.length(), SqlLimits.MAX_MESSAGE_BYTES);
            }
            reference.appendTail(result);
            SqlLimits.checkLimit("the length of a regexp_replace result", result.length(), SqlLimits.MAX_MESSAGE_BYTES);
            position = match.end();
        }
        return result.append(text, position, text.length()).toString();
    }

    private static String resolveReference(String name, List<@Nullable String> groups) {
        if (name.equals("\\")) {
            return name;
        }
        int group = name.equals("&") ? 0 : Integer.parseInt(name);
        return group >= groups.size() ? "" : Strings.nullToEmpty(groups.get(group));
    }

    /** An empty match at either end of the text, or right after another match, does not split. */
    public static List<String> splitAtMatches(String text, String pattern, String flags) {
        List<String> parts = new ArrayList<>();
        int position = 0;
        for (MatchResult match : Regex.ofNonGlobal(pattern, flags).findMatches(text, Integer.MAX_VALUE)) {
            if (match.start() < text.length() && match.end() > position) {
                parts.add(text.substring(position, match.start()));
                position = match.end();
            }
        }
        parts.add(text.substring(position));
        return parts;
    }
}
