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
 * @param preference which of the matches at the first position applies
 */
record Regex(Pattern pattern, Preference preference) {
    /** Java takes the first match that it finds. PostgreSQL takes the longest, or the shortest after a first lazy quantifier. */
    enum Preference {
        FIRST,
        LONGEST,
        SHORTEST,
        UNSUPPORTED
    }

    private static final int CACHE_CHARS = 100_000;

    /** Matches a bracket expression, an escape, or a character with another meaning in Java. */
    private static final Pattern ELEMENT = Pattern.compile(
            "\\[(?<negation>\\^?+)(?<members>]?+(?:\\[:\\w++:]|\\\\.|[^]])*+)]|\\\\(?<escape>.)|\\$|\\{(?!\\d)",
            Pattern.DOTALL);

    private static final Pattern MEMBER = Pattern.compile("\\[:(\\w++):]|\\\\.|[]\\[&]", Pattern.DOTALL);
    private static final Pattern ALTERNATIVE = Pattern.compile("\\||\\)[*+?{]");
    private static final Pattern QUANTIFIER = Pattern.compile("(?:[*+]|(?<!\\()\\?|,\\d*+})(?<lazy>\\??)");

    /** Options, comments, directors and possessive quantifiers, in a pattern without escapes and bracket expressions. */
    private static final Pattern UNSUPPORTED_SYNTAX =
            Pattern.compile("(?!^\\(\\?i\\))\\(\\?(?![:=!]|<[=!])|^\\*\\*\\*|[*+?}]\\+");

    /** The escapes and bracket elements that have another meaning in Java, or none. Other escapes fill the first group. */
    private static final Pattern UNSUPPORTED_ELEMENT = Pattern.compile(
            "\\\\(?:x(?!\\p{XDigit}{2}(?!\\p{XDigit}))|0|\\d\\d|[CE-LN-RTUVXghi-lo-qz])|\\[\\[:[<>]|\\[\\^?\\[[=.]|(\\\\.)",
            Pattern.DOTALL);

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
        checkSupported(preference != Preference.UNSUPPORTED, "both | and a non-greedy quantifier");
        Matcher matcher = pattern.matcher(new InterruptibleText(text))
                .useTransparentBounds(true)
                .useAnchoringBounds(false);
        List<MatchResult> matches = new ArrayList<>();
        for (int position = 0;
                matches.size() < maxCount
                        && position <= text.length()
                        && matcher.region(position, text.length()).find(); ) {
            MatchResult match = matcher.toMatchResult();
            int step = preference == Preference.SHORTEST ? 1 : -1;
            for (int end = step > 0 ? match.start() : text.length();
                    preference != Preference.FIRST && Integer.signum(match.end() - end) == step;
                    end += step) {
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
        String structure = ELEMENT.matcher(source).replaceAll("a");
        checkSupported(
                !UNSUPPORTED_SYNTAX.matcher(structure).find(),
                "a comment, a possessive quantifier or an option other than (?i)");
        UNSUPPORTED_ELEMENT
                .matcher(source)
                .results()
                .forEach(element -> checkSupported(element.group(1) != null, element.group()));
        String translated =
                ELEMENT.matcher(source).replaceAll(element -> Matcher.quoteReplacement(translateElement(element)));
        try {
            return new Regex(
                    Pattern.compile(
                            translated,
                            Pattern.DOTALL
                                    | Pattern.UNICODE_CHARACTER_CLASS
                                    | (flags.contains("i") ? Pattern.CASE_INSENSITIVE : 0)),
                    findPreference(structure));
        } catch (PatternSyntaxException e) {
            throw new ArimadbException(
                    ErrorCode.INVALID_PARAMETER_VALUE, "invalid regular expression: " + e.getDescription(), e);
        }
    }

    private static Preference findPreference(String structure) {
        List<Boolean> lazyFlags = QUANTIFIER
                .matcher(structure)
                .results()
                .map(quantifier -> !quantifier.group("lazy").isEmpty())
                .toList();
        if (!lazyFlags.contains(true)) {
            return ALTERNATIVE.matcher(structure).find() ? Preference.LONGEST : Preference.FIRST;
        }
        return structure.contains("|")
                ? Preference.UNSUPPORTED
                : lazyFlags.getFirst() ? Preference.SHORTEST : Preference.LONGEST;
    }

    private static void checkSupported(boolean isSupported, String feature) {
        if (!isSupported) {
            throw new ArimadbException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "a regular expression with %s is not supported".formatted(feature));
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
            case "\\d" -> "[0-9]";
            case "\\D" -> "[^0-9]";
            case "\\v" -> "\\x0B";
            default -> element.group();
        };
    }

    private static String translateMember(MatchResult member) {
        return switch (member.group()) {
            case "[:word:]" -> "\\w";
            case "[:digit:]", "\\d" -> "[0-9]";
            case "[:punct:]" -> "\\p{P}\\p{S}";
            case "\\b" -> "\\x08";
            case "[", "]", "&" -> "\\" + member.group();
            default -> member.group(1) != null ? "\\p{" + member.group(1) + "}" : member.group();
        };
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
