package io.arimadb.expression.function;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.common.base.Suppliers;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.TimeSlicer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import org.jspecify.annotations.Nullable;

/**
 * A regular expression in PostgreSQL's syntax, run by {@link Pattern}.
 *
 * @param tree supplies what decides a match's length and groups, or null if Java's first match is PostgreSQL's
 */
record Regex(Pattern pattern, Supplier<@Nullable RegexNode> tree) {
    private static final int CACHE_CHARS = 100_000;

    /** Matches a bracket expression, an escape, or a character with another meaning in Java. */
    private static final Pattern ELEMENT = Pattern.compile(
            "\\[(?<negation>\\^?+)(?<members>]?+(?:\\[:\\w++:]|\\\\.|[^]])*+)]|\\\\(?<escape>.)|\\$|\\{(?!\\d)",
            Pattern.DOTALL);

    /** Matches the end of a group in Java's syntax, in its first group, and otherwise what can contain a literal parenthesis. */
    private static final Pattern GROUP_END = Pattern.compile("\\[(?:\\\\.|[^]])*+]|\\\\c?.|(\\))", Pattern.DOTALL);

    private static final Pattern MEMBER = Pattern.compile("\\[:(\\w++):]|\\\\.|[]\\[&]", Pattern.DOTALL);

    /** Alternatives, a repeated group or a non-greedy quantifier. Without these, Java's match is the longest in each part. */
    private static final Pattern AMBIGUOUS_SYNTAX = Pattern.compile("\\||\\)[*+?{]|[*+?}]\\?");

    private static final Pattern LOOKAROUND = Pattern.compile("\\(\\?<?[=!]");

    /** Java accepts these, and PostgreSQL does not. */
    private static final Pattern INVALID_QUANTIFIER = Pattern.compile(
            "(?:\\^|\\(\\?<?[=!][^()]*+\\))[*+?{]|(?:[*+?]|\\{[\\d,]++})\\{|\\{(?:\\d++,)?0*+(?:25[6-9]|2[6-9]\\d|[3-9]\\d\\d|\\d{4})");

    /** A range that starts or ends at a class, or starts at the end of another range. */
    private static final Pattern INVALID_RANGE =
            Pattern.compile("(?:\\\\[dswDSW]|:]|[^\\\\]-[^\\\\-])-.|[^\\\\]-(?:\\\\[dD]|\\[:digit:])", Pattern.DOTALL);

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

    /** As {@link #of}, for a function that does not take the flag {@code g}. */
    static Regex ofNonGlobal(String source, String flags) {
        if (flags.contains("g")) {
            throw new ArimadbException(ErrorCode.INVALID_PARAMETER_VALUE, "only regexp_replace takes the flag g");
        }
        return of(source, flags);
    }

    /** Returns the first {@code maxCount} matches that do not overlap. Interrupting the thread cancels the search. */
    List<MatchResult> findMatches(String text, int maxCount) {
        RegexNode root = tree.get();
        Matcher matcher = createMatcher(pattern, new InterruptibleText(text));
        List<MatchResult> matches = new ArrayList<>();
        for (int position = 0;
                matches.size() < maxCount
                        && position <= text.length()
                        && matcher.region(position, text.length()).find(); ) {
            MatchResult match = matcher.toMatchResult();
            int step = root != null && root.getGreed() == RegexNode.Greed.SHORTEST ? 1 : -1;
            for (int end = step > 0 ? match.start() : text.length();
                    root != null && Integer.signum(match.end() - end) == step;
                    end += step) {
                if (isCharacterBoundary(text, end)
                        && matcher.region(match.start(), end).matches()) {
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

    /** Returns the text of each group of {@code match} by number, where 0 is the whole match. */
    List<@Nullable String> getGroups(String text, MatchResult match) {
        RegexNode root = tree.get();
        @Nullable String[] groups = new String[match.groupCount() + 1];
        Arrays.setAll(groups, number -> root == null || number == 0 ? match.group(number) : null);
        if (root != null) {
            root.divideMatch(new InterruptibleText(text), match.start(), match.end(), groups);
        }
        return Arrays.asList(groups);
    }

    /** Returns a matcher whose anchors and lookarounds see the text beyond its region. */
    static Matcher createMatcher(Pattern pattern, CharSequence text) {
        return pattern.matcher(text).useTransparentBounds(true).useAnchoringBounds(false);
    }

    static boolean isCharacterBoundary(CharSequence text, int index) {
        return index == text.length() || !Character.isLowSurrogate(text.charAt(index));
    }

    boolean hasMatch(String text) {
        return createMatcher(pattern, new InterruptibleText(text)).find();
    }

    /**
     * Compiles {@code source}, in Java's syntax, for {@link #createMatcher}. Groups that match an empty text can backtrack exponentially
     * without reading a character, so each ends in an empty lookahead, which reads the text's length.
     */
    static Pattern compileInterruptibly(String source, int flags) {
        return Pattern.compile(
                GROUP_END.matcher(source).replaceAll(element -> element.group(1) == null ? "$0" : "(?=))"), flags);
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
        checkSupported(
                !INVALID_QUANTIFIER.matcher(structure).find(),
                "a count above 255, or a quantifier after an anchor or another quantifier");
        boolean hasInlineFlag = source.startsWith("(?i)");
        String translated = ELEMENT.matcher(hasInlineFlag ? source.substring("(?i)".length()) : source)
                .replaceAll(element -> Matcher.quoteReplacement(translateElement(element)));
        try {
            Pattern pattern = Pattern.compile(
                    translated,
                    Pattern.DOTALL
                            | Pattern.UNICODE_CHARACTER_CLASS
                            | (hasInlineFlag || flags.contains("i") ? Pattern.CASE_INSENSITIVE : 0));
            int lastReference = findLastBackReference(source);
            checkSupported(lastReference <= pattern.matcher("").groupCount(), "a back reference to a missing group");
            if (lastReference == 0 && structure.contains("){")) {
                var _ = RegexParser.parsePattern(pattern); // Refuses the repetitions that Java would fail to match.
            }
            return new Regex(
                    compileInterruptibly(translated, pattern.flags()),
                    Suppliers.memoize(() -> parseIfAmbiguous(structure, pattern, lastReference > 0)));
        } catch (PatternSyntaxException e) {
            checkSupported(!e.getDescription().startsWith("Look-behind"), "a lookbehind of unbounded length");
            throw new ArimadbException(
                    ErrorCode.INVALID_PARAMETER_VALUE, "invalid regular expression: " + e.getDescription(), e);
        }
    }

    private static @Nullable RegexNode parseIfAmbiguous(String structure, Pattern pattern, boolean hasBackReference) {
        boolean isAmbiguous = AMBIGUOUS_SYNTAX.matcher(structure).find();
        checkSupported(
                !isAmbiguous || !hasBackReference,
                "a back reference beside alternatives, a repeated group or a non-greedy quantifier");
        return (isAmbiguous || LOOKAROUND.matcher(structure).find()) && !hasBackReference
                ? RegexParser.parsePattern(pattern)
                : null;
    }

    /** Returns the highest group number that {@code source} refers to, or 0. */
    private static int findLastBackReference(String source) {
        return ELEMENT.matcher(source)
                .results()
                .map(element -> Strings.nullToEmpty(element.group("escape")))
                .filter(escape -> escape.matches("[1-9]"))
                .mapToInt(Integer::parseInt)
                .max()
                .orElse(0);
    }

    static void checkSupported(boolean isSupported, String feature) {
        if (!isSupported) {
            throw new ArimadbException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "a regular expression with %s is not supported".formatted(feature));
        }
    }

    private static String translateElement(MatchResult element) {
        if (element.group("members") != null) {
            checkSupported(
                    !INVALID_RANGE.matcher(element.group("members")).find(),
                    "a range that starts or ends at a class or range");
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

    /** Returns no nested class: {@link #GROUP_END} and {@link RegexParser} end a class at its first unescaped closing bracket. */
    private static String translateMember(MatchResult member) {
        return switch (member.group()) {
            case "[:word:]" -> "\\w";
            case "[:digit:]", "\\d" -> "0-9";
            case "\\D" -> "\\x00-\\x2F\\x3A-\\x{10FFFF}";
            case "[:punct:]" -> "\\p{P}\\p{S}";
            case "\\b" -> "\\x08";
            case "[", "]", "&" -> "\\" + member.group();
            default -> member.group(1) != null ? "\\p{" + member.group(1) + "}" : member.group();
        };
    }

    /** Backtracking can take exponential time, and {@link Matcher} ignores interrupts. */
    private static final class InterruptibleText implements CharSequence {
        /** A check of the time slice is slow beside the matching of one character. */
        private static final int CALLS_PER_YIELD = 1024;

        private final String text;
        private int callCount;

        InterruptibleText(String text) {
            this.text = text;
        }

        private void checkInterruptedAndYield() {
            Blocking.checkInterrupted();
            if (++callCount % CALLS_PER_YIELD == 0) {
                TimeSlicer.yieldIfExpired();
            }
        }

        @Override
        public char charAt(int index) {
            checkInterruptedAndYield();
            return text.charAt(index);
        }

        @Override
        public int length() {
            checkInterruptedAndYield();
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
