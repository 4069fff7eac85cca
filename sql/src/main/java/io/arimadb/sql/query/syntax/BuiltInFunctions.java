package io.arimadb.sql.query.syntax;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;

/**
 * The scalar, aggregate and window functions that a query may call. DuckDB's other functions are refused, since some
 * expose the engine's state and others differ from PostgreSQL's functions of the same name.
 */
public final class BuiltInFunctions {
    private static final ImmutableSet<String> AGGREGATES = splitNames("""
            array_agg avg bit_and bit_or bit_xor bool_and bool_or corr count count_star covar_pop covar_samp every max min
            mode quantile_cont quantile_disc regr_avgx regr_avgy regr_intercept regr_r2 regr_slope regr_sxx regr_sxy
            regr_syy stddev stddev_pop stddev_samp string_agg sum var_pop var_samp variance""");

    private static final ImmutableSet<String> OTHERS = splitNames("""
            cume_dist dense_rank first_value lag last_value lead nth_value ntile percent_rank rank rank_dense row_number
            abs acos acosh asin asinh atan atan2 atanh cbrt ceil ceiling cos cosh cot degrees exp floor gcd
            greatest lcm least ln log log10 mod nullif pi pow power radians random sign sin sinh sqrt tan tanh trunc
            ascii bit_length chr concat concat_ws ilike_escape left like_escape lower ltrim md5 not_ilike_escape
            not_like_escape regexp_matches regexp_replace regexp_split_to_array replace reverse right rtrim split_part
            starts_with string_to_array translate trim upper
            age isfinite make_date make_time make_timestamp make_timestamptz timezone to_days to_hours to_minutes
            to_months to_seconds to_years array_append array_cat array_position array_prepend array_to_string
            generate_subscripts list_value row unnest gen_random_uuid
            + - * / // % ^ || & | ~ << >> @ @> <@ && ^@ ~~ !~~ ~~* !~~*""");

    private static final ImmutableSet<String> MACROS =
            splitNames("array_to_string generate_subscripts nullif split_part");
    private static final ImmutableSet<String> VOLATILE = splitNames("gen_random_uuid pg_sleep random");
    private static final ImmutableSet<String> SET_RETURNING =
            splitNames("_pg_expandarray generate_series generate_subscripts unnest");

    private static final ImmutableSet<String> KEYWORD_FUNCTIONS = splitNames("""
            current_catalog current_date current_role current_schema current_time current_timestamp current_user localtime
            localtimestamp session_user user""");

    private BuiltInFunctions() {}

    /** Returns whether a column reference is really a call without parentheses, such as {@code current_date}. */
    public static boolean isKeywordFunction(Node reference) {
        return KEYWORD_FUNCTIONS.contains(String.join(".", reference.getTexts("column_names")));
    }

    /** Returns whether DuckDB's function {@code name} is called unchanged. */
    static boolean isCompatible(String name) {
        return AGGREGATES.contains(name) || OTHERS.contains(name);
    }

    /** Returns whether DuckDB defines the called function as a macro that repeats an argument. */
    static boolean isMacro(Node node) {
        return MACROS.contains(node.getFunctionName());
    }

    public static boolean isAggregate(Node node) {
        return node.hasClass("FUNCTION") && AGGREGATES.contains(node.getFunctionName());
    }

    public static boolean isVolatile(Node node) {
        return VOLATILE.contains(node.getFunctionName());
    }

    public static boolean isSetReturning(Node node) {
        return SET_RETURNING.contains(node.getFunctionName());
    }

    private static ImmutableSet<String> splitNames(String names) {
        return ImmutableSet.copyOf(Splitter.on(CharMatcher.whitespace()).split(names));
    }
}
