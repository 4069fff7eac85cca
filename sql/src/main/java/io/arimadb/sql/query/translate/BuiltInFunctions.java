package io.arimadb.sql.query.translate;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.io.Resources;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.sql.query.syntax.Node;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The operators and functions that a query may call, from functions.txt. DuckDB's other functions are refused, since some
 * expose the engine's state and others differ from PostgreSQL's functions of the same name.
 */
public final class BuiltInFunctions {
    private static final Pattern DEFINITION = Pattern.compile(
            "(?<names>[^(]++)\\((?<parameters>[^)]*+)\\) (?<result>\\S++)(?: for T in (?<types>[^=]+))? = (?<template>.++)");

    private static final ImmutableListMultimap<String, Signature> SIGNATURES = readSignatures();
    private static final ImmutableSet<String> VOLATILE = ImmutableSet.of(
            "clock_timestamp", "gen_random_uuid", "pg_cancel_backend", "pg_sleep", "pg_terminate_backend", "random");

    private static final ImmutableSet<String> KEYWORD_FUNCTIONS = ImmutableSet.of(
            "current_catalog",
            "current_date",
            "current_role",
            "current_schema",
            "current_time",
            "current_timestamp",
            "current_user",
            "localtime",
            "localtimestamp",
            "session_user",
            "user");

    /** The functions of PostgreSQL that are missing here or lack overloads, so that calling one is not reported as a misspelling. */
    private static final Pattern UNSUPPORTED_NAMES = Pattern.compile("""
            jsonb?_(?:agg|array|build|each|extract|insert|object|path|populate|pretty|set|strip|to|typeof)\\w*
            | (?:regexp|array|pg|ts|range|xml|txid|lo|inet|enum|has|get|set)_\\w+ | \\w*to_(?:jsonb?|ts\\w+|xml\\w*) | xml\\w+
            | \\w+range | a?(?:sin|cos|tan|cot|tan2)d | sha\\d+ | to_(?:number|hex|ascii|reg\\w+) | (?:en|de)code | convert\\w*
            | factorial | (?:min_|trim_)?scale | setseed | timeofday | normalize | unistr | parse_ident | quote_nullable
            | string_to_(?:table|array) | trim_array | bit_count | (?:next|curr|set|last)val | current_time\\w* | localtime\\w* | overlaps""", Pattern.COMMENTS);

    private BuiltInFunctions() {}

    /** Returns whether a column reference is really a call without parentheses, such as {@code current_date}. */
    public static boolean isKeywordFunction(Node reference) {
        return KEYWORD_FUNCTIONS.contains(String.join(".", reference.getTexts("column_names")));
    }

    public static boolean isAggregate(Node node) {
        return node.hasClass("FUNCTION")
                && SIGNATURES.get(node.getFunctionName()).stream().anyMatch(Signature::isAggregateOrWindow);
    }

    public static boolean isVolatile(Node node) {
        return VOLATILE.contains(node.getFunctionName());
    }

    /** Returns whether a call outside the subqueries of {@code expression} can differ between rows for equal arguments. */
    public static boolean dependsOnRow(Node expression) {
        return ExpressionTranslator.containsOutsideSubqueries(
                expression,
                node -> isVolatile(node) || isAggregate(node) || isSetReturning(node) || node.hasClass("WINDOW"));
    }

    public static boolean isSetReturning(Node node) {
        return isSetReturning(node.getFunctionName());
    }

    static boolean isSetReturning(String functionName) {
        return SIGNATURES.get(functionName).stream()
                .anyMatch(signature -> signature.template().startsWith("unnest("));
    }

    static boolean hasFunction(String name) {
        return SIGNATURES.containsKey(name);
    }

    /** Returns the overload of {@code name} that PostgreSQL would choose for {@code arguments}, or throws. */
    static Signature resolveCall(String name, List<Expr> arguments) {
        boolean isOperator = name.matches("\\W+");
        if (isOperator
                && arguments.size() == 2
                && arguments.getFirst().isUntyped() != arguments.getLast().isUntyped()) {
            // An untyped operand first tries the type of the other one.
            String typeName = arguments
                    .get(arguments.getFirst().isUntyped() ? 1 : 0)
                    .getPgType()
                    .getCatalogName();
            for (Signature signature : SIGNATURES.get(name)) {
                if (signature.parameters().equals(List.of(typeName, typeName))) {
                    return signature;
                }
            }
        }
        return SIGNATURES.get(name).stream()
                .flatMap(signature ->
                        signature.countMatches(arguments).map(counts -> Map.entry(signature, counts)).stream())
                .max(Map.Entry.comparingByValue(Arrays::compare))
                .map(Map.Entry::getKey)
                .orElseThrow(() -> isOperator
                        ? Errors.createOperatorError(name, arguments)
                        : createFunctionError(name, arguments));
    }

    private static ArimadbException createFunctionError(String name, List<Expr> arguments) {
        String call = "function %s(%s)"
                .formatted(
                        name.replace("quantile_", "percentile_").replace("series_rows", "series"),
                        arguments.stream()
                                .map(argument -> argument.type().toString())
                                .collect(joining(", ")));
        return UNSUPPORTED_NAMES.matcher(name).matches()
                ? Errors.createUnsupportedError(call)
                : new ArimadbException(ErrorCode.UNDEFINED_FUNCTION, call + " does not exist or is not supported");
    }

    private static ImmutableListMultimap<String, Signature> readSignatures() {
        ImmutableListMultimap.Builder<String, Signature> signatures = ImmutableListMultimap.builder();
        for (String line : readLines()) {
            if (line.isEmpty() || line.startsWith("#")) {
                continue;
            }
            Matcher definition = DEFINITION.matcher(line);
            checkArgument(definition.matches(), "invalid function definition: %s", line);
            for (String name : Splitter.on(' ').split(definition.group("names"))) {
                for (String type : Splitter.on(' ').split(requireNonNullElse(definition.group("types"), "T"))) {
                    signatures.put(
                            name,
                            new Signature(
                                    name,
                                    Splitter.on(", ")
                                            .omitEmptyStrings()
                                            .splitToList(definition
                                                    .group("parameters")
                                                    .replace("T", type)),
                                    definition.group("result").replace("T", type),
                                    definition.group("template").replace("{name}", name)));
                }
            }
        }
        return signatures.build();
    }

    private static List<String> readLines() {
        try {
            return Resources.readLines(Resources.getResource(BuiltInFunctions.class, "functions.txt"), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
