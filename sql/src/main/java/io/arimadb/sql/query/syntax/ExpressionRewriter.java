package io.arimadb.sql.query.syntax;

import com.google.common.collect.ImmutableMap;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.sql.SqlLimits;
import io.arimadb.sql.pgcatalog.PgCatalog;
import io.arimadb.sql.type.PgType;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;

/** Rewrites the expressions of a query so that DuckDB gives PostgreSQL's results, and refuses the unsupported ones. */
public final class ExpressionRewriter {
    /** The parameter that holds the statement's start time. */
    public static final String START_TIME_PARAMETER = "start_time";

    /** The client's {@code $1} becomes {@code $p1}, since DuckDB's numbered parameters must be consecutive. */
    public static final String PARAMETER_PREFIX = "p";

    /** A macro repeats its arguments, so its expansion is exponential in the nesting depth. */
    private static final int MAX_MACRO_DEPTH = 8;

    /** DuckDB's LIKE operators have no default escape character. */
    private static final ImmutableMap<String, String> LIKE_FUNCTIONS = ImmutableMap.of(
            "~~", "like_escape", "!~~", "not_like_escape", "~~*", "ilike_escape", "!~~*", "not_ilike_escape");

    private final IntFunction<PgType> parameterTypes;

    private ExpressionRewriter(IntFunction<PgType> parameterTypes) {
        this.parameterTypes = parameterTypes;
    }

    /**
     * Returns a rewritten copy of {@code query}, whose table references must be resolved.
     *
     * @param parameterTypes the type of each parameter by its number; UNKNOWN leaves the type to DuckDB
     */
    public static Node rewriteQuery(Node query, IntFunction<PgType> parameterTypes) {
        Node copy = query.copyTree();
        new ExpressionRewriter(parameterTypes).rewriteTree(copy);
        return copy;
    }

    /** Returns the nesting depth of the rewritten nodes in the subtree. */
    private int rewriteTree(Node node) {
        int macroDepth = 0;
        for (Node child :
                node.hasType("TABLE_FUNCTION") ? node.getNode("function").getChildren() : node.getChildren()) {
            macroDepth = Math.max(macroDepth, rewriteTree(child));
        }
        switch (node.getText("class")) {
            case "FUNCTION", "WINDOW" -> rewriteCall(node);
            case "CONSTANT" -> CastRewriter.rewriteLargeInteger(node);
            case "CAST" -> CastRewriter.rewriteCast(node);
            case "COLUMN_REF" -> rewriteKeywordFunction(node);
            case "OPERATOR" -> rewriteSubscript(node);
            case "PARAMETER" -> rewriteParameter(node);
            case "SUBQUERY" -> CastRewriter.rewriteArrayLiteralComparison(node);
            case "LAMBDA", "COLLATE" ->
                throw new ArimadbException(
                        ErrorCode.FEATURE_NOT_SUPPORTED, "the operators -> and COLLATE are not supported");
            default -> {}
        }
        if (node.getFunctionName().startsWith(PgCatalog.PREFIX) || BuiltInFunctions.isMacro(node)) {
            SqlLimits.checkLimit("the nesting depth of function calls and text casts", ++macroDepth, MAX_MACRO_DEPTH);
        }
        return macroDepth;
    }

    /** In DuckDB a negative subscript counts from the end, and 0 gives NULL. */
    private static void rewriteSubscript(Node operator) {
        List<Node> operands = operator.getNodes("children");
        if (operator.hasType("ARRAY_EXTRACT")
                && operands.getLast().findLiteral("STRING").isEmpty()) {
            operands.getLast()
                    .replaceWith(Nodes.createCall(
                            "greatest", List.of(operands.getLast(), Nodes.createLiteral("INTEGER", "0"))));
        }
    }

    private void rewriteParameter(Node parameter) {
        int number = Integer.parseInt(parameter.getText("identifier"));
        PgType type = parameterTypes.apply(number);
        Node renamed = Nodes.createParameter(PARAMETER_PREFIX + number);
        parameter.replaceWith(type == PgType.UNKNOWN ? renamed : castParameter(renamed, type));
    }

    /** Values are bound as text, so the first cast spares DuckDB a second binding of the statement. */
    private static Node castParameter(Node parameter, PgType type) {
        return createCast(createCast(parameter, PgType.TEXT), type);
    }

    private static Node createCast(Node operand, PgType type) {
        return Nodes.createCast(operand, TypeNames.createType(type));
    }

    private static Node createStartTime() {
        return castParameter(Nodes.createParameter(START_TIME_PARAMETER), PgType.TIMESTAMPTZ);
    }

    private static void rewriteKeywordFunction(Node reference) {
        switch (String.join(".", reference.getTexts("column_names"))) {
            case "current_timestamp" -> reference.replaceWith(createStartTime());
            case "current_date" -> reference.replaceWith(createCast(createStartTime(), PgType.DATE));
            case "localtimestamp" -> reference.replaceWith(createCast(createStartTime(), PgType.TIMESTAMP));
            case "current_user", "session_user", "current_role" ->
                reference.replaceWith(createMacroCall("current_user"));
            case "current_catalog" -> reference.replaceWith(createMacroCall("current_database"));
            case "current_schema" -> reference.replaceWith(createMacroCall("current_schema"));
            default -> {}
        }
    }

    static Node createMacroCall(String name, Node... arguments) {
        return Nodes.createCall(PgCatalog.PREFIX + name, List.of(arguments));
    }

    private static void rewriteCall(Node call) {
        String name = call.getFunctionName();
        String schema = call.getText("schema");
        boolean isSystemSchema = schema.isEmpty() || PgCatalog.isSystemSchema(schema);
        if (isSystemSchema
                && Set.of("now", "statement_timestamp", "transaction_timestamp").contains(name)) {
            call.replaceWith(createStartTime());
        } else if (isSystemSchema && (PgCatalog.hasFunction(name) || BuiltInFunctions.isCompatible(name))) {
            Nodes.renameFunction(call, PgCatalog.hasFunction(name) ? PgCatalog.PREFIX + name : name);
            correctSemantics(call, name, call.getArguments());
        } else if (isSystemSchema && name.equals("json_build_object")) {
            // SQLAlchemy's reflection calls this.
            call.replaceWith(createCast(Nodes.createCall("json_object", call.getArguments()), PgType.TEXT));
        } else if (name.equals("regexp_full_match")) {
            throw new ArimadbException(ErrorCode.FEATURE_NOT_SUPPORTED, "SIMILAR TO is not supported; use LIKE or ~");
        } else {
            throw new ArimadbException(
                    ErrorCode.UNDEFINED_FUNCTION,
                    "function %s does not exist or is not supported"
                            .formatted(schema.isEmpty() ? name : schema + "." + name));
        }
    }

    private static void correctSemantics(Node call, String name, List<Node> arguments) {
        String likeFunction = LIKE_FUNCTIONS.get(name);
        if (likeFunction != null && arguments.size() == 2) {
            call.replaceWith(Nodes.createCall(
                    likeFunction, List.of(arguments.get(0), arguments.get(1), Nodes.createString("\\"))));
        } else if (name.equals("sum") && arguments.size() == 1) {
            // In PostgreSQL a sum of bigints is numeric, so dividing it does not truncate.
            Node summand = arguments.getFirst();
            summand.replaceWith(createMacroCall(
                    summand.containsMatch(BuiltInFunctions::isAggregate) ? "widen_integer" : "widen_bigint", summand));
        } else if (name.equals("to_char") && arguments.size() == 2) {
            String template = arguments
                    .get(1)
                    .findLiteral("STRING")
                    .orElseThrow(() -> new ArimadbException(
                            ErrorCode.FEATURE_NOT_SUPPORTED,
                            "a to_char template that is not a literal is not supported"));
            arguments.get(1).replaceWith(Nodes.createString(DateTemplates.toStrftimeFormat(template)));
        } else if (name.equals("round") && arguments.size() == 2) {
            // Like PostgreSQL, round the decimal digits of a double, and keep trailing zeros.
            Node scale = arguments.get(1);
            if (scale.findLiteral("INTEGER")
                    .filter(text -> text.matches("1?\\d"))
                    .isPresent()) {
                call.replaceWith(CastRewriter.createDecimalCast(
                        arguments.getFirst(), List.of(Nodes.createLiteral("INTEGER", "38"), scale)));
            }
        }
    }
}
