package io.arimadb.sql.engine;

import io.arimadb.common.BudgetedCache;
import io.arimadb.common.MemoryBudget;
import io.arimadb.sql.query.HeapSize;
import io.arimadb.sql.query.plan.QueryPlan;
import java.lang.ref.Cleaner;
import java.util.Map;
import java.util.Optional;

/** Holds all plans that are not running, within the memory budget. A query whose plan was evicted is compiled again. */
final class PlanCache implements AutoCloseable {
    private static final Cleaner CLEANER = Cleaner.create();

    private final BudgetedCache entries;

    /** A plan with the scales that it was compiled for, and its measured size. */
    record Entry(QueryPlan plan, Map<Integer, Integer> scalesByParameter, long heapBytes) {
        Entry(QueryPlan plan, Map<Integer, Integer> scalesByParameter) {
            this(plan, scalesByParameter, HeapSize.measureBytes(plan));
        }
    }

    PlanCache(MemoryBudget budget) {
        entries = new BudgetedCache(budget, "query plans", budget.getMaxShareBytes() / 8);
    }

    /** Returns a new key, whose entry is removed once {@code owner} is unreachable. */
    Object createKey(Object owner) {
        Object key = new Object();
        CLEANER.register(owner, () -> entries.removeValue(key));
        return key;
    }

    Optional<Entry> findEntry(Object key) {
        return entries.findValue(key).map(Entry.class::cast);
    }

    void putEntry(Object key, Entry entry) {
        entries.replaceValue(key, HeapSize.measureBytes(key) + entry.heapBytes(), entry);
    }

    @Override
    public void close() {
        entries.close();
    }
}
