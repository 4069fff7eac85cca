package io.arimadb.sql.query.builtin;

import com.google.common.base.CharMatcher;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/**
 * A regular expression in PostgreSQL's syntax, run by {@link Pattern}.
 *
 * @param prefersLongest whether alternatives must be compared, since PostgreSQL takes the longest and Java the first
 */
record Regex(Pattern pattern, boolean prefersLongest) {
    private static final int CACHE_CHARS = 100_000;

    /** Matches a bracket expression, an escape, or a character with another meaning in Java. */
    private static final Pattern ELEMENT = Pattern.compile(
            "\\[(?<negation>\\^?+)(?<members>]?+(?:\\[:\\w++:]|\\\\.|[^]])*+)]|\\\\(?<escape>.)|\\$|\\{(?!\\d)",
            Pattern.DOTALL);

    private static final Pattern MEMBER = Pattern.compile("\\[:(\\w++):]|\\\\.|[]\\[&]", Pattern.DOTALL);
    private static final Pattern ALTERNATIVE = Pattern.compile("\\||\\)[*+?{]");
    private static final Pattern LAZY_QUANTIFIER = Pattern.compile("[*+?}]\\?");

    private static final Cache<List<String>, Regex> CACHE = CacheBuilder.newBuilder()
            .maximumWeight(CACHE_CHARS)
            .<List<String>, Regex>weigher(
                    (key, _) -> key.getFirst().length() + key.getLast().length() + 1)
            .build();

    static Regex of(String source, String flags) {
        return CACHE.asMap().computeIfAbsent(List.of(source, flags), _ -> compileRegex(source, flags));
    }

    /** Returns the first {@code maxCount} matches that do not overlap. Interrupting the thread cancels the search. */
    List<MatchResult> findMatches(String text, int maxCount) {
        Matcher matcher = pattern.matcher(new InterruptibleText(text))
                .useTransparentBounds(true)
                .useAnchoringBounds(false);
        List<MatchResult> matches = new ArrayList<>();
        for (int position = 0;
                matches.size() < maxCount
                        && position <= text.length()
                        && matcher.region(position, text.length()).find(); ) {
            MatchResult match = matcher.toMatchResult();
            for (int end = text.length(); prefersLongest && end > match.end(); end--) {
                if (matcher.region(match.start(), end).matches()) {
                    match = matcher.toMatchResult();
                }
            }
            matches.add(match);
            boolean isEmpty = match.end() == match.start();
            position = match.end()
                    + (!isEmpty
                            ? 0
                            : match.end() < text.length() ? Character.charCount(text.codePointAt(match.end())) : 1);
        }
        return matches;
    }

    boolean hasMatch(String text) {
        return pattern.matcher(new InterruptibleText(text)).find();
    }

    private static Regex compileRegex(String source, String flags) {
        if (!CharMatcher.anyOf("gi").matchesAllOf(flags)) {
            throw new ArimadbException(
                    ErrorCode.FEATURE_NOT_SUPPORTED, "regular expression flags other than g and i are not supported");
        }
        String translated =
                ELEMENT.matcher(source).replaceAll(element -> Matcher.quoteReplacement(translateElement(element)));
        try {
            return new Regex(
                    Pattern.compile(
                            translated,
                            Pattern.DOTALL
                                    | Pattern.UNICODE_CHARACTER_CLASS
                                    | (flags.contains("i") ? Pattern.CASE_INSENSITIVE : 0)),
                    ALTERNATIVE.matcher(source).find()
                            && !LAZY_QUANTIFIER.matcher(source).find());
        } catch (PatternSyntaxException e) {
            throw new ArimadbException(
                    ErrorCode.INVALID_PARAMETER_VALUE, "invalid regular expression: " + e.getDescription(), e);
        }
    }

    private static String translateElement(MatchResult element) {
        if (element.group("members") != null) {
            return "[" + element.group("negation")
                    + MEMBER.matcher(element.group("members"))
                            .replaceAll(member -> Matcher.quoteReplacement(translateMember(member)))
                    + "]";
        }
        return switch (element.group()) {
            case "$", "\\Z" -> "\\z";
            case "{" -> "\\{";
            case "\\y" -> "\\b";
            case "\\Y" -> "\\B";
            case "\\m" -> "\\b(?=\\w)";
            case "\\M" -> "\\b(?<=\\w)";
            case "\\b" -> "\\x08";
            case "\\B" -> "\\\\";
            case "\\v" -> "\\x0B";
            default -> element.group();
        };
    }

    private static String translateMember(MatchResult member) {
        if (member.group(1) != null) {
            return member.group(1).equals("word") ? "\\w" : "\\p{" + member.group(1) + "}";
        }
        return member.group().length() == 1 ? "\\" + member.group() : member.group();
    }

    /** Backtracking can take exponential time, and {@link Matcher} ignores interrupts. */
    private record InterruptibleText(String text) implements CharSequence {
        @Override
        public char charAt(int index) {
            Blocking.checkInterrupted();
            return text.charAt(index);
        }

        @Override
        public int length() {
            return text.length();
        }

        @Override
        public CharSequence subSequence(int start, int end) {
            return text.substring(start, end);
        }

        @Override
        public String toString() {
            return text;
        }
    }
}
