package io.arimadb.sql.query.translate;

import io.arimadb.sql.query.syntax.Node;
import io.arimadb.sql.query.syntax.Nodes;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The conditions under which PostgreSQL skips an expression, as an immutable linked list. The expression is skipped if any
 * of them is true, so leaving one out never changes a result, and can only expose an error.
 */
record Guards(@Nullable Node lastCondition, @Nullable Guards previous) {
    static final Guards NONE = new Guards(null, null);

    /** A field of each copy of a grouping key. A key is evaluated for all rows, and its terms cannot be used on their own. */
    static final String IS_GROUP_KEY = "is_group_key";

    /** Adds each term of a disjunction on its own, since only some of them may be usable in a subquery. */
    Guards skipIfTrue(Node condition) {
        Guards guards = this;
        for (Node term : getTerms(condition, "CONJUNCTION_OR")) {
            guards = new Guards(term, guards);
        }
        return guards;
    }

    Guards skipUnlessTrue(Node condition) {
        Guards guards = this;
        for (Node term : getTerms(condition, "CONJUNCTION_AND")) {
            guards = new Guards(
                    Nodes.createComparison("COMPARE_DISTINCT_FROM", term, Nodes.createBoolean(true)), guards);
        }
        return guards;
    }

    /** Returns the conditions in their order of evaluation. */
    List<Node> getConditions() {
        List<Node> conditions = new ArrayList<>();
        for (Guards guards = this; guards != null && guards.lastCondition != null; guards = guards.previous) {
            conditions.add(guards.lastCondition);
        }
        return conditions.reversed();
    }

    /** Returns the operands of {@code condition} if it has {@code conjunctionType}, and otherwise itself. */
    static List<Node> getTerms(Node condition, String conjunctionType) {
        return condition.hasType(conjunctionType) && !condition.isTrue(IS_GROUP_KEY)
                ? condition.getNodes("children").stream()
                        .flatMap(term -> getTerms(term, conjunctionType).stream())
                        .toList()
                : List.of(condition);
    }
}
