package io.arimadb.cli.fit;

import java.sql.SQLException;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Rewrites the SQL arguments in the server's messages as the command-line options of the same names. */
final class OptionMessages {
    /** Matches quoted names too, so that a column that is named like an argument is skipped. */
    private static final Pattern ARGUMENT = Pattern.compile("\"[^\"]*\""
            + "|\\b(time_from|time_to|on_duplicate|on_gap|include_mean|initial_values|request_id"
            + "|(?:steps|level)(?= is )|variance(?= => ))\\b(?: => ('\\w+'(?:(?:,| or) '\\w+')*))?"
            + "|\\barima_fit\\b|\\bfrom_newest_rows => true");

    private OptionMessages() {}

    static String rewriteArguments(String message) {
        return ARGUMENT.matcher(message).replaceAll(match -> Matcher.quoteReplacement(toOption(match)));
    }

    static SQLException rewriteArguments(SQLException failure) {
        return new SQLException(rewriteArguments(String.valueOf(failure.getMessage())), failure.getSQLState(), failure);
    }

    static void printMessage(String message) {
        System.err.println("arimadb: " + rewriteArguments(message));
    }

    private static String toOption(MatchResult match) {
        if (match.group(1) == null) {
            return switch (match.group()) {
                case "arima_fit" -> "arimadb fit";
                case "from_newest_rows => true" -> "--from-newest-rows";
                default -> match.group();
            };
        }
        String option = "--" + match.group(1).replace('_', '-');
        return match.group(2) == null ? option : option + " " + match.group(2).replace("'", "");
    }
}
