package io.arimadb.expression.function;

import com.google.common.base.Suppliers;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A part of a regular expression, which divides the text that it matched among its groups by PostgreSQL's rules. An earlier
 * part takes the longest text that lets the later ones match, or the shortest if it is non-greedy. Java would instead keep
 * the first division that it finds.
 */
final class RegexNode {
    /** Whether a part prefers a long or a short match. Without a quantifier or alternatives, it has no preference. */
    enum Greed {
        NONE,
        LONGEST,
        SHORTEST;

        Greed orElse(Greed other) {
            return this == NONE ? other : this;
        }
    }

    /** Stores the groups of {@code text[start, end)}, which the part matches, in {@code groups} by number. */
    @FunctionalInterface
    interface Divider {
        void divideMatch(CharSequence text, int start, int end, @Nullable String[] groups);
    }

    private final String source;
    private final int flags;
    private final Greed greed;
    private final boolean hasMixedGreed;
    private final @Nullable Divider divider;
    private final Supplier<Pattern> pattern;

    /** {@code source} is in Java's syntax, for the {@link Pattern} {@code flags}. {@code divider} is null without groups. */
    RegexNode(String source, int flags, Greed greed, boolean hasMixedGreed, @Nullable Divider divider) {
        this.source = source;
        this.flags = flags;
        this.greed = greed;
        this.hasMixedGreed = hasMixedGreed;
        this.divider = divider;
        this.pattern = Suppliers.memoize(() -> Regex.compileInterruptibly(source, flags));
    }

    Greed getGreed() {
        return greed;
    }

    void divideMatch(CharSequence text, int start, int end, @Nullable String[] groups) {
        if (divider != null) {
            divider.divideMatch(text, start, end, groups);
        }
    }

    /** Returns whether this and {@code next} act as one part, with one preference and no groups. */
    boolean canMerge(RegexNode next) {
        return divider == null && next.divider == null && !isMixedWith(next.greed) && !next.hasMixedGreed;
    }

    RegexNode captureGroup(int number) {
        return new RegexNode(source, flags, greed, hasMixedGreed, (text, start, end, groups) -> {
            groups[number] = text.subSequence(start, end).toString();
            divideMatch(text, start, end, groups);
        });
    }

    RegexNode appendNode(RegexNode next) {
        Divider concatenation = (text, start, end, groups) -> {
            int middle = findMiddle(text, start, start, end, next);
            divideMatch(text, start, middle, groups);
            next.divideMatch(text, middle, end, groups);
        };
        return new RegexNode(
                source + next.source,
                flags,
                greed.orElse(next.greed),
                isMixedWith(next.greed) || next.hasMixedGreed,
                divider == null && next.divider == null ? null : concatenation);
    }

    /** The first of {@code branches} that matches the whole text applies. */
    static RegexNode createAlternation(List<RegexNode> branches, int flags) {
        Divider alternation = (text, start, end, groups) -> branches.stream()
                .filter(branch -> branch.matchesRegion(text, start, end))
                .findFirst()
                .orElseThrow()
                .divideMatch(text, start, end, groups);
        return new RegexNode(
                "(?:"
                        + String.join(
                                "|",
                                branches.stream().map(branch -> branch.source).toList()) + ")",
                flags,
                Greed.LONGEST,
                branches.stream().anyMatch(branch -> branch.isMixedWith(Greed.LONGEST)),
                branches.stream().anyMatch(branch -> branch.divider != null) ? alternation : null);
    }

    /** Groups come from the last repetition. A {@code maxCount} of {@link Integer#MAX_VALUE} is unbounded. */
    RegexNode repeatNode(int minCount, int maxCount, Greed quantifierGreed) {
        if (maxCount == 0) {
            return new RegexNode("", flags, Greed.NONE, false, null);
        }
        Greed combinedGreed = quantifierGreed.orElse(greed);
        Divider repetition = minCount > 0
                ? createPlainRepetition(minCount - 1, decrementCount(maxCount), combinedGreed)
                        .appendNode(this)
                        .divider
                : (text, start, end, groups) -> divideLastRepetition(text, start, end, groups, maxCount);
        return new RegexNode(
                createPlainRepetition(minCount, maxCount, combinedGreed).source,
                flags,
                combinedGreed,
                isMixedWith(quantifierGreed),
                divider == null ? null : repetition);
    }

    /** Each repetition in turn takes the non-empty text that it prefers. */
    private void divideLastRepetition(CharSequence text, int start, int end, @Nullable String[] groups, int maxCount) {
        if (start == end) {
            if (greed != Greed.SHORTEST && matchesRegion(text, start, end)) {
                divideMatch(text, start, end, groups);
            }
            return;
        }
        int lastStart = start;
        int remainingCount = maxCount;
        for (int position = start; position < end; ) {
            lastStart = position;
            remainingCount = decrementCount(remainingCount);
            position = findMiddle(text, position, position + 1, end, createPlainRepetition(0, remainingCount, greed));
        }
        divideMatch(text, lastStart, end, groups);
    }

    private RegexNode createPlainRepetition(int minCount, int maxCount, Greed repetitionGreed) {
        String repeated = "(?:%s){%d,%s}".formatted(source, minCount, maxCount == Integer.MAX_VALUE ? "" : maxCount);
        return new RegexNode(repeated, flags, repetitionGreed, false, null);
    }

    private static int decrementCount(int count) {
        return count == Integer.MAX_VALUE ? count : count - 1;
    }

    /** Returns the preferred index from {@code minMiddle} at which this part can end and {@code next} can start. */
    private int findMiddle(CharSequence text, int start, int minMiddle, int end, RegexNode next) {
        for (int offset = 0; offset <= end - minMiddle; offset++) {
            int middle = greed == Greed.SHORTEST ? minMiddle + offset : end - offset;
            if (Regex.isCharacterBoundary(text, middle)
                    && matchesRegion(text, start, middle)
                    && next.matchesRegion(text, middle, end)) {
                return middle;
            }
        }
        throw new IllegalStateException("a match of %s%s has no division".formatted(source, next.source));
    }

    private boolean matchesRegion(CharSequence text, int start, int end) {
        return Regex.createMatcher(pattern.get(), text).region(start, end).matches();
    }

    private boolean isMixedWith(Greed other) {
        return hasMixedGreed || (greed != Greed.NONE && other != Greed.NONE && greed != other);
    }
}
