package io.arimadb.sql.statement;

import com.google.common.primitives.Longs;
import io.arimadb.expression.token.Token;
import io.arimadb.expression.token.Token.Kind;
import io.arimadb.expression.token.TokenCursor;
import io.arimadb.expression.token.TypeName;
import io.arimadb.expression.type.PgType;
import io.arimadb.sql.statement.Expression.Cast;
import io.arimadb.sql.statement.Expression.Literal;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Parses the expressions of one statement. It understands what drivers generate, which is literals, parameters and casts,
 * and collects every other expression into one query for the query engine.
 */
final class ExpressionParser {
    private static final int MAX_CAST_COUNT = 4;

    private final List<String> computedExpressions = new ArrayList<>();

    /** Parses all the tokens of {@code cursor} as one expression. */
    Expression parseExpression(TokenCursor cursor) {
        Expression expression = readConstant(cursor);
        for (int count = 0; expression != null && count < MAX_CAST_COUNT && cursor.acceptSymbol("::"); count++) {
            expression = createCast(expression, TypeName.readTypeName(cursor));
        }
        if (expression != null && cursor.isAtEnd()) {
            return expression;
        }
        computedExpressions.add("(" + cursor.getSourceText() + ")");
        return new Expression.Computed(
                computedExpressions.size() - 1, computedExpressions.getLast(), cursor.listParameterIndexes());
    }

    @Nullable
    String getComputedQuery() {
        return computedExpressions.isEmpty() ? null : "SELECT " + String.join(", ", computedExpressions);
    }

    private static @Nullable Expression readConstant(TokenCursor cursor) {
        Token token = cursor.readToken();
        return switch (token.kind()) {
            case STRING -> new Literal(token.value(), PgType.UNKNOWN);
            case NUMBER -> parseNumber(token.value());
            case PARAMETER -> new Expression.Parameter(Integer.parseInt(token.value()) - 1);
            case SYMBOL ->
                token.isSymbol("-") && cursor.peekToken().kind() == Kind.NUMBER
                        ? parseNumber("-" + cursor.readToken().value())
                        : null;
            case WORD -> readWordConstant(token.value(), cursor);
            case QUOTED_IDENTIFIER -> null;
        };
    }

    private static @Nullable Expression readWordConstant(String word, TokenCursor cursor) {
        if (cursor.peekToken().kind() == Kind.STRING) {
            return createCast(new Literal(cursor.readToken().value(), PgType.UNKNOWN), new TypeName(word, false));
        }
        return switch (word) {
            case "null", "default" -> new Literal(null, PgType.UNKNOWN); // The default of every column is NULL.
            case "true", "false" -> new Literal(word.equals("true"), PgType.BOOL);
            default -> null;
        };
    }

    private static Literal parseNumber(String text) {
        Long integer = Longs.tryParse(text);
        return integer != null
                ? new Literal(integer, PgType.INT8)
                : new Literal(PgType.NUMERIC.parseText(text, ZoneOffset.UTC), PgType.NUMERIC);
    }

    /** Returns null for a cast that can round or truncate by a modifier; {@code char} has an implicit one. */
    private static @Nullable Expression createCast(Expression operand, TypeName typeName) {
        return PgType.findByName(typeName.name())
                .filter(type -> !typeName.hasModifiers() && type != PgType.BPCHAR)
                .map(type -> new Cast(operand, type))
                .orElse(null);
    }
}
