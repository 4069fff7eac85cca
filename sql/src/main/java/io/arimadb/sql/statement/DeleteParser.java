package io.arimadb.sql.statement;

import com.google.common.collect.ImmutableSet;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.SqlLimits;
import io.arimadb.expression.token.Token;
import io.arimadb.expression.token.TokenCursor;
import io.arimadb.expression.type.ComparisonOperator;
import io.arimadb.sql.statement.Condition.Comparison;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Parses DELETE, and recognizes a condition that only compares columns with expressions, which may need no scan. */
final class DeleteParser {
    private static final int MAX_NESTING_DEPTH = 100;
    /** The other words can occur inside a CASE, so a bound that has one is left to the query engine. */
    private static final ImmutableSet<String> TERMINATOR_WORDS =
            ImmutableSet.of("and", "or", "between", "in", "returning", "is", "isnull", "notnull", "not", "case");

    private final TokenCursor cursor;
    private final String qualifier;
    private final ExpressionParser expressions = new ExpressionParser();

    private DeleteParser(TokenCursor cursor, String qualifier) {
        this.cursor = cursor;
        this.qualifier = qualifier;
    }

    static Statement parseDelete(TokenCursor cursor) {
        cursor.expectWords("from");
        cursor.acceptWords("only");
        String tableName = cursor.readTableName();
        String alias = UpdateParser.readAlias(cursor, tableName, "using", "where", "returning");
        String otherTables = UpdateParser.readOtherTables(cursor, "using");
        Optional<TokenCursor> tokens = UpdateParser.readCondition(cursor);
        var general =
                new Statement.Update(tableName, alias, List.of(), otherTables, UpdateParser.getConditionText(tokens));
        if (otherTables != null) {
            return general;
        }
        return tokens.map(condition -> new DeleteParser(condition, alias).parseComparisons(general))
                .orElseGet(() -> new Statement.Delete(general, new Condition.And(List.of()), null));
    }

    /** Returns {@code general} for any other condition, whose errors the query engine reports. */
    private Statement parseComparisons(Statement.Update general) {
        try {
            Condition condition = readDisjunction(0);
            return cursor.isAtEnd()
                    ? new Statement.Delete(general, condition, expressions.getComputedQuery())
                    : general;
        } catch (ArimadbException e) {
            if (e.getCode() == ErrorCode.LIMIT_EXCEEDED) {
                throw e;
            }
            return general;
        }
    }

    private Condition readDisjunction(int depth) {
        SqlLimits.checkLimit("nesting depth of the condition", depth, MAX_NESTING_DEPTH);
        return new Condition.Or(readOperands(
                "or", () -> new Condition.And(readOperands("and", () -> readPredicate(depth)))));
    }

    private List<Condition> readOperands(String operator, Supplier<Condition> operandReader) {
        List<Condition> operands = new ArrayList<>();
        do {
            operands.add(operandReader.get());
        } while (cursor.acceptWords(operator));
        return operands;
    }

    private Condition readPredicate(int depth) {
        if (cursor.acceptSymbol("(")) {
            Condition condition = readDisjunction(depth + 1);
            cursor.expectSymbol(")");
            return condition;
        }
        if (isAtColumn()) {
            return readColumnPredicate(readColumnName());
        }
        Expression bound = readBound();
        ComparisonOperator operator = readOperator().swapOperands();
        if (!isAtColumn()) {
            throw cursor.createSyntaxError();
        }
        return new Comparison(readColumnName(), operator, bound);
    }

    private Condition readColumnPredicate(String columnName) {
        if (cursor.acceptWords("between")) {
            Condition lower = new Comparison(columnName, ComparisonOperator.GREATER_OR_EQUAL, readBound());
            cursor.expectWords("and");
            return new Condition.And(
                    List.of(lower, new Comparison(columnName, ComparisonOperator.LESS_OR_EQUAL, readBound())));
        }
        if (cursor.acceptWords("in")) {
            if (cursor.isAtQuery()) {
                throw cursor.createSyntaxError();
            }
            List<Comparison> equalities = cursor.readParenthesizedList(
                    () -> new Comparison(columnName, ComparisonOperator.EQUAL, readBound()));
            return equalities.size() == 1 ? equalities.getFirst() : new Condition.In(equalities);
        }
        return new Comparison(columnName, readOperator(), readBound());
    }

    private boolean isAtColumn() {
        Token next = cursor.peekToken(cursor.peekToken(1).isSymbol(".") ? 3 : 1);
        return cursor.peekToken().isIdentifier()
                && !cursor.isAtAnyWord("null", "current_date", "current_timestamp", "localtimestamp")
                && (isTerminator(next) || next.isSymbol(")") || next.isSymbol(""));
    }

    private String readColumnName() {
        String name = cursor.readIdentifier();
        if (!cursor.acceptSymbol(".")) {
            return name;
        }
        cursor.checkSyntax(name.equals(qualifier));
        return cursor.readIdentifier();
    }

    private ComparisonOperator readOperator() {
        if (!isOperator(cursor.peekToken())) {
            throw cursor.createSyntaxError();
        }
        return ComparisonOperator.findBySymbol(cursor.readToken().value()).orElseThrow();
    }

    private Expression readBound() {
        if (cursor.isAtAnyWord("not", "any", "all", "some", "symmetric", "asymmetric")) {
            throw cursor.createSyntaxError();
        }
        return expressions.parseExpression(cursor.readUntil(DeleteParser::isTerminator));
    }

    private static boolean isOperator(Token token) {
        return token.kind() == Token.Kind.SYMBOL
                && ComparisonOperator.findBySymbol(token.value())
                        .filter(ComparisonOperator::isIntervalBound)
                        .isPresent();
    }

    private static boolean isTerminator(Token token) {
        return isOperator(token)
                || token.isSymbol(",")
                || (token.kind() == Token.Kind.WORD && TERMINATOR_WORDS.contains(token.value()));
    }
}
