package io.arimadb.expression.function;

import static java.util.Objects.requireNonNull;

import io.arimadb.expression.SqlLimits;
import io.arimadb.expression.function.RegexNode.Greed;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses a valid Java pattern without back references into {@link RegexNode}s. */
final class RegexParser {
    /** Bounds the recursion and the total length of the nodes' sources. */
    private static final int MAX_PART_COUNT = 200;

    private static final Pattern GROUP_START = Pattern.compile("\\((?:\\?(?::|<?[=!]))?");
    private static final Pattern ATOM =
            Pattern.compile("\\[(?:\\\\.|[^]])*+]|\\\\(?:x..|u....|c.|.)|[^(|)]", Pattern.DOTALL);
    private static final Pattern QUANTIFIER =
            Pattern.compile("(?:(?<symbol>[*+?])|\\{(?<min>\\d++)(?<comma>,(?<max>\\d++)?)?})(?<lazy>\\?)?");
    private static final Pattern ANCHOR = Pattern.compile("\\^|\\\\[AbBz]");
    private static final Pattern BAR = Pattern.compile("\\|");

    private final String source;
    private final int flags;
    private int position;
    private int partCount;
    private int groupCount;

    /** The pattern that has been read, with each anchor and lookaround replaced by an empty group. */
    private final StringBuilder unconstrained = new StringBuilder();

    private int constraintCount;

    private RegexParser(String source, int flags) {
        this.source = source;
        this.flags = flags;
    }

    static RegexNode parsePattern(Pattern pattern) {
        return new RegexParser(pattern.pattern(), pattern.flags()).readAlternatives();
    }

    private RegexNode readAlternatives() {
        List<RegexNode> branches = new ArrayList<>();
        do {
            branches.add(readBranch());
        } while (acceptToken(BAR) != null);
        return branches.size() == 1 ? branches.getFirst() : RegexNode.createAlternation(branches, flags);
    }

    /** The leading atoms without groups and of one greed are one part, whose whole length is chosen first. */
    private RegexNode readBranch() {
        SqlLimits.checkLimit("the number of groups and branches of a regular expression", ++partCount, MAX_PART_COUNT);
        RegexNode prefix = createLeaf("");
        while (position < source.length() && source.charAt(position) != '|' && source.charAt(position) != ')') {
            int atomStart = unconstrained.length();
            int previousConstraintCount = constraintCount;
            RegexNode operand = readAtom();
            boolean isConditionallyEmpty = constraintCount > previousConstraintCount
                    && Pattern.compile(unconstrained.substring(atomStart), flags)
                            .matcher("")
                            .matches();
            RegexNode atom = readQuantifier(operand, isConditionallyEmpty);
            if (!prefix.canMerge(atom)) {
                return prefix.appendNode(atom.appendNode(readBranch()));
            }
            prefix = prefix.appendNode(atom);
        }
        return prefix;
    }

    private RegexNode readAtom() {
        int start = position;
        int unconstrainedStart = unconstrained.length();
        if (acceptToken(ANCHOR) != null) {
            return createConstraint(start, unconstrainedStart);
        }
        if (acceptToken(ATOM) != null) {
            return createLeaf(source.substring(start, position));
        }
        String opening = requireNonNull(acceptToken(GROUP_START)).group();
        int number = opening.equals("(") ? ++groupCount : 0;
        int outerGroupCount = groupCount;
        RegexNode content = readAlternatives();
        unconstrained.append(source.charAt(position++));
        return switch (opening) {
            case "(" -> content.captureGroup(number);
            case "(?:" -> content;
            default -> {
                Regex.checkSupported(groupCount == outerGroupCount, "a group inside a lookahead or lookbehind");
                yield createConstraint(start, unconstrainedStart);
            }
        };
    }

    private RegexNode readQuantifier(RegexNode atom, boolean isConditionallyEmpty) {
        Matcher quantifier = acceptToken(QUANTIFIER);
        if (quantifier == null) {
            return atom;
        }
        Greed greed = quantifier.group("lazy") == null ? Greed.LONGEST : Greed.SHORTEST;
        String symbol = quantifier.group("symbol");
        if (symbol != null) {
            return atom.repeatNode(symbol.equals("+") ? 1 : 0, symbol.equals("?") ? 1 : Integer.MAX_VALUE, greed);
        }
        int minCount = Integer.parseInt(quantifier.group("min"));
        // Java stops repeating after an empty repetition, although a constraint may allow only the first to be empty.
        Regex.checkSupported(
                minCount < 2 || !isConditionallyEmpty,
                "a repetition count on a group that has an anchor or lookaround and can be empty");
        String maxCount = quantifier.group("max");
        return quantifier.group("comma") == null
                ? atom.repeatNode(minCount, minCount, Greed.NONE)
                : atom.repeatNode(minCount, maxCount == null ? Integer.MAX_VALUE : Integer.parseInt(maxCount), greed);
    }

    /** Returns the anchor or lookaround that has just been read from {@code start}. */
    private RegexNode createConstraint(int start, int unconstrainedStart) {
        constraintCount++;
        unconstrained.replace(unconstrainedStart, unconstrained.length(), "(?:)");
        return createLeaf(source.substring(start, position));
    }

    private RegexNode createLeaf(String text) {
        return new RegexNode(text, flags, Greed.NONE, false, null);
    }

    private @Nullable Matcher acceptToken(Pattern token) {
        Matcher matcher = token.matcher(source).region(position, source.length());
        if (!matcher.lookingAt()) {
            return null;
        }
        position = matcher.end();
        unconstrained.append(matcher.group());
        return matcher;
    }
}
