package io.arimadb.sql.query.duckdb;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.function.FunctionErrors;
import io.arimadb.expression.function.NumericFunctions;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Translates DuckDB's error messages to SQLSTATEs, and to PostgreSQL's wording for the common ones. */
public final class DuckDbErrors {
    /** The first rule whose pattern matches at the start of the message applies. */
    private static final ImmutableList<Rule> RULES = ImmutableList.of(
            new Rule("INTERRUPT", ErrorCode.QUERY_CANCELED, "canceling statement due to user request"),
            new Rule(
                    "Out of Memory",
                    ErrorCode.OUT_OF_MEMORY,
                    "the query exceeds the query memory limit of " + Database.MEMORY_LIMIT_MIB
                            + " MiB; restrict its time range, add a LIMIT, or close open cursors"),
            new Rule(
                    "Binder Error: (.*(?:must appear in the GROUP BY|cannot contain aggregates|cannot be nested).*)",
                    ErrorCode.GROUPING_ERROR,
                    "$1"),
            new Rule(
                    "Binder Error: No function matches .*? '(.*)'",
                    ErrorCode.UNDEFINED_FUNCTION,
                    "function or operator $1 does not exist"),
            new Rule(
                    "Binder Error: Macro \"?postgres_(\\w+)",
                    ErrorCode.UNDEFINED_FUNCTION,
                    "function $1 is not supported with these arguments"),
            new Rule(
                    "Binder Error: .*? must be a constant.*",
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "a string_agg delimiter that is not constant is not supported"),
            new Rule(
                    "Serialization Error: Cannot copy BoundSubquery|Binder Error: ORDER BY window expressions cannot be volatile",
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "a subquery, catalog function or volatile function in this position, such as the key of a RANGE frame, is not supported; compute it in the FROM clause"),
            new Rule(
                    "Binder Error: Referenced table \"relation_",
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "a correlated reference in this position, such as an outer column beside a correlated subquery in an aggregate, is not supported"),
            new Rule(
                    "Binder Error: subqueries in lambda",
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "a subquery as this argument is not supported"),
            new Rule(
                    "Binder Error: (.*(?:is not supported|must not be NULL).*)", ErrorCode.FEATURE_NOT_SUPPORTED, "$1"),
            new Rule("Binder Error: (Cannot compare.*)", ErrorCode.UNDEFINED_FUNCTION, "$1"),
            new Rule("(?:Binder|Mismatch Type) Error: (Cannot (?:mix|deduce).*)", ErrorCode.DATATYPE_MISMATCH, "$1"),
            new Rule(
                    "[\\w ]+ Error: (?:Like pattern must not end|Invalid escape string)",
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "a LIKE pattern that ends in its escape character, or an escape of several bytes, is not supported"),
            new Rule(
                    "[\\w ]+ Error: (?:Could not convert string .* to|Overflow in \\w+ of) DECIMAL\\(38",
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "an exact numeric of more than 38 digits is not supported; cast to double precision"),
            new Rule("(?:Binder|Parser|Syntax|Catalog) Error: (.*)", ErrorCode.SYNTAX_ERROR, "$1"),
            new Rule(
                    "Invalid Input Error: Division by zero",
                    ErrorCode.DIVISION_BY_ZERO,
                    NumericFunctions.DIVISION_BY_ZERO_MESSAGE),
            new Rule(
                    "Invalid Input Error: More than one row",
                    ErrorCode.CARDINALITY_VIOLATION,
                    "more than one row returned by a subquery used as an expression"),
            new Rule("Conversion Error: (.*field value out of range.*)", ErrorCode.DATETIME_FIELD_OVERFLOW, "$1"),
            new Rule("Conversion Error: (invalid (?:date|time).*)", ErrorCode.INVALID_DATETIME_FORMAT, "$1"),
            new Rule("Conversion Error: (.*out of range.*)", ErrorCode.NUMERIC_VALUE_OUT_OF_RANGE, "$1"),
            new Rule("Conversion Error: (.*)", ErrorCode.INVALID_TEXT_REPRESENTATION, "$1"),
            new Rule(
                    "Out of Range Error: (cannot take logarithm.*)",
                    ErrorCode.NUMERIC_VALUE_OUT_OF_RANGE,
                    "$1; " + NumericFunctions.DOMAIN_HINT),
            new Rule("Out of Range Error: (.*)", ErrorCode.NUMERIC_VALUE_OUT_OF_RANGE, "$1"),
            new Rule(
                    "Invalid Input Error: (relation \"(?:(?:pg_catalog\\.)?pg_(?!catalog\\.)|information_schema\\.).*) does not exist",
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "the oid of system $1 is not supported"),
            new Rule("Invalid Input Error: (relation .* does not exist)", ErrorCode.UNDEFINED_TABLE, "$1"),
            new Rule("Invalid Input Error: (unrecognized configuration.*)", ErrorCode.UNDEFINED_OBJECT, "$1"),
            new Rule(
                    "Invalid Input Error: Computed AES tag differs",
                    ErrorCode.DATA_CORRUPTED,
                    "the rows that the query spilled are corrupt; repeat it, and check the disk of the coordinator's data directory"),
            new Rule("Invalid (?:Input|type) Error: (.*)", ErrorCode.INVALID_PARAMETER_VALUE, "$1"),
            new Rule(
                    "INTERNAL Error: (.*)",
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "this form of query is not supported, because the query engine cannot plan it ($1); store a subquery with CREATE TABLE AS, and query that table"),
            new Rule("Permission Error: (.*)", ErrorCode.INSUFFICIENT_PRIVILEGE, "$1"),
            new Rule("Not implemented Error: (.*)", ErrorCode.FEATURE_NOT_SUPPORTED, "not supported: $1"));

    private static final String ENCODED_PREFIX = "arimadb ";
    private static final Pattern ENCODED_ERROR = Pattern.compile("[\\w ]+ Error: " + ENCODED_PREFIX + "(\\w+): (.*)");

    private record Rule(Pattern pattern, ErrorCode code, String replacement) {
        Rule(String pattern, ErrorCode code, String replacement) {
            this(Pattern.compile(pattern, Pattern.CASE_INSENSITIVE), code, replacement);
        }
    }

    private DuckDbErrors() {}

    /** Returns a message from which {@link #checkMessage} restores the failure of a {@code ScalarFunction}. */
    public static String encodeError(Throwable failure) {
        ArimadbException error = FunctionErrors.translateFailure(failure);
        return ENCODED_PREFIX + error.getCode().name() + ": " + error.getMessage();
    }

    /** Throws the error whose message is at {@code messagePointer}, unless that is 0. */
    static void checkMessage(long messagePointer) {
        if (messagePointer == 0) {
            return;
        }
        String message = Ascii.truncate(NativeFunction.readString(messagePointer), 1000, "...");
        Matcher encoded = ENCODED_ERROR.matcher(message);
        if (encoded.lookingAt()) {
            throw new ArimadbException(ErrorCode.valueOf(encoded.group(1)), encoded.group(2));
        }
        for (Rule rule : RULES) {
            Matcher matcher = rule.pattern().matcher(message);
            if (matcher.lookingAt()) {
                StringBuilder translation = new StringBuilder();
                matcher.appendReplacement(translation, rule.replacement());
                throw new ArimadbException(rule.code(), translation.toString());
            }
        }
        throw new ArimadbException(
                ErrorCode.INTERNAL_ERROR, message.lines().findFirst().orElse(message));
    }

    /** Throws unless {@code state} is {@code DuckDBSuccess}. */
    static void checkState(long state, String action) {
        if ((int) state != 0) {
            throw new ArimadbException(ErrorCode.INTERNAL_ERROR, "the query engine failed to " + action);
        }
    }
}
