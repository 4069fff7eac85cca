package io.arimadb.sql.query.syntax;

import com.google.common.collect.ImmutableSet;
import io.arimadb.expression.SqlLimits;
import io.arimadb.expression.token.Token;
import java.util.BitSet;
import java.util.List;

/** Bounds the size of a query before DuckDB parses it, since a stack overflow in native code ends the process. */
final class QueryLimits {
    private static final int MAX_TOKEN_COUNT = 50_000;
    private static final int MAX_NESTING_DEPTH = 50;
    private static final int MAX_RELATION_COUNT = 256;
    private static final int MAX_QUALIFIER_COUNT = 3;

    private static final ImmutableSet<String> RELATION_WORDS =
            ImmutableSet.of("select", "values", "table", "from", "join");
    private static final ImmutableSet<String> LIST_CLAUSE_WORDS = ImmutableSet.of("select", "group", "order", "window");

    private QueryLimits() {}

    static void checkTokens(List<Token> tokens) {
        SqlLimits.checkLimit("the token count of a query", tokens.size(), MAX_TOKEN_COUNT);
        BitSet depthsInFromClause = new BitSet();
        int depth = 0;
        int relationCount = 0;
        int dotCount = 0;
        boolean isName = false;
        for (Token token : tokens) {
            String keyword = token.kind() == Token.Kind.WORD && !isName ? token.value() : "";
            if (token.isSymbol("(") || token.isSymbol("[") || token.isSymbol("{") || keyword.equals("case")) {
                SqlLimits.checkLimit("the nesting depth of a query", ++depth, MAX_NESTING_DEPTH);
                depthsInFromClause.clear(depth);
            } else if (token.isSymbol(")") || token.isSymbol("]") || token.isSymbol("}") || keyword.equals("end")) {
                depth = Math.max(0, depth - 1);
            } else if (keyword.equals("from") || LIST_CLAUSE_WORDS.contains(keyword)) {
                depthsInFromClause.set(depth, keyword.equals("from"));
            }
            if (RELATION_WORDS.contains(keyword) || (token.isSymbol(",") && depthsInFromClause.get(depth))) {
                SqlLimits.checkLimit("the number of subqueries and FROM items", ++relationCount, MAX_RELATION_COUNT);
            }
            dotCount = token.isSymbol(".") ? dotCount + 1 : isName ? dotCount : 0;
            SqlLimits.checkLimit("the number of qualifiers of a name", dotCount, MAX_QUALIFIER_COUNT);
            isName = token.isSymbol(".") || keyword.equals("as");
        }
    }
}
