package io.arimadb.sql.query.plan;

import io.arimadb.expression.type.KeySet;
import io.arimadb.storage.KeyRange;
import java.util.List;

/** A conjunction of intervals of one integer, date or timestamp column. */
record KeyCondition(List<ScanCondition> terms) {
    /** Returns exactly the keys that satisfy the condition. Only a clock change can split them into several ranges. */
    List<KeyRange> evaluate(Execution execution) {
        return KeySet.intersectAll(
                        terms.stream().map(term -> term.findRanks(execution)).toList())
                .getRanges();
    }
}
