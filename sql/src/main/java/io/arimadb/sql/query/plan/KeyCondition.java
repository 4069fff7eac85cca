package io.arimadb.sql.query.plan;

import io.arimadb.expression.type.KeySet;
import io.arimadb.expression.type.PgType;
import io.arimadb.storage.KeyRange;
import java.util.ArrayList;
import java.util.List;

/** A conjunction of comparisons on an integer, date or timestamp column. */
record KeyCondition(PgType columnType, List<Comparison> comparisons) {
    /** Returns exactly the keys that satisfy the condition. Only a clock change can split them into several ranges. */
    List<KeyRange> evaluate(Execution execution) {
        List<KeySet> matches = new ArrayList<>();
        for (Comparison comparison : comparisons) {
            Value operand = comparison.operand().evaluate(execution);
            matches.add(KeySet.findMatches(
                    columnType, comparison.operator(), operand.object(), operand.type(), execution.getTimeZone()));
        }
        return KeySet.intersectAll(matches).getRanges();
    }
}
