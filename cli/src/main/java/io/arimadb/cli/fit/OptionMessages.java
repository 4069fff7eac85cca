package io.arimadb.cli.fit;

import com.google.common.collect.Lists;
import io.arimadb.coordinator.option.SearchOption;
import io.arimadb.coordinator.option.SearchOptions;
import java.sql.SQLException;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Rewrites the SQL arguments in the server's messages as the command-line options of the same names. */
final class OptionMessages {
    /** Matches quoted names too, so that a column that is named like an argument is skipped. */
    private static final Pattern ARGUMENT = Pattern.compile("\"[^\"]*\""
            + "|\\b(" + String.join("|", Lists.transform(SearchOptions.ALL, SearchOption::name))
            + "|(?:steps|level|origin_count|naive_period|group_by)(?= is | must )|variance(?= => ))\\b(?: => ('[\\w/+-]+'(?:(?:,| or) '\\w+')*))?"
            + "|\\barima_fit(?:_each)?\\b|\\bfrom_newest_rows => true");

    private OptionMessages() {}

    static String toOptionName(String argumentName) {
        return "--" + argumentName.replace('_', '-');
    }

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
                case "arima_fit_each" -> "arimadb fit --output-table";
                case "arima_fit" -> "arimadb fit";
                case "from_newest_rows => true" -> "--from-newest-rows";
                default -> match.group();
            };
        }
        String option = toOptionName(match.group(1));
        return match.group(2) == null ? option : option + " " + match.group(2).replace("'", "");
    }
}
