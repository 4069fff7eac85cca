package io.arimadb.sql.query.plan;

import io.arimadb.expression.type.RankSet;
import java.util.List;

/** A conjunction of intervals of one integer, date or timestamp column. */
record KeyCondition(List<ScanCondition> terms) {
    /** Returns exactly the ranks that satisfy the condition. Only a clock change can split them into several ranges. */
    RankSet evaluate(Execution execution) {
        return RankSet.intersectAll(
                terms.stream().map(term -> term.findRanks(execution)).toList());
    }
}
