# Design journal

One entry for each key decision: the problem, the options with their numbers, and what failed. An entry describes the code
of its time, and some name reproduction scripts that are not in the repository. [The manual](../README.md#documentation) describes the present.

## Estimator

- [The optimizer](optimizer.md)
- [The feasible region](feasible-region.md)
- [The starting rule](starting-rule.md)
- [Starts on the spectrum](spectral-starts.md)
- [Maximizing the likelihood of the observed readings](likelihood-estimator.md)
- [Starts that the summary did not reach](slow-starts.md)
- [The lagged-product summary](summary.md)
- [Long summaries: reduction and transforms](summary-reduction.md)
- [Checking the summary's Hessian before it gives standard errors](summary-hessian-check.md)
- [Slow MA roots on the summary](modal-form.md)
- [A seasonal root next to the unit circle](seasonal-roots.md)
- [Regression with ARIMA errors](regression.md)
- [Automatic orders](automatic-orders.md)
- [Backtests of a search, and names of models](named-models.md)
- [Smoothing gaps and listing anomalies on chunks](fill-and-anomalies.md)
- [Ranking a search's fits](rank.md)
- [The variance of prediction intervals](interval-variance.md)
- [Leads about fits, tried on real processes](estimator-leads.md)
- [Suspected errors of the estimator, against an exact maximum and R](estimator-checks.md)

## Passes and kernels

- [Plain lagging, correction and seeding](lagging.md)
- [Checking that the accepted mismatch does not move the fit](boundary-check.md)
- [The kernel](kernel.md)
- [The warm pass: packed chunks, shared passes, and why no fit skips it](warm-pass.md)
- [The warm search on 100 machines and on one](warm-search.md)
- [Compensated arithmetic](compensated-arithmetic.md)
- [The delta basis in the kernel, or fewer compensated Hessians](delta-basis-kernel.md)
- [Passes at slow MA roots](slow-roots.md). **Superseded in part** by [one pass](one-pass.md)
- [One pass for slow MA roots](one-pass.md)
- [Handing states from chunk to chunk](state-handoff.md). **Superseded in part** by [seasonal seeding](seasonal-seeding.md)
- [The row filter](row-filter.md)
- [The sparse solver](sparse-solver.md)
- [The gap solver](gap-solver.md)
- [Seasonal searches on long series](seasonal-seeding.md)
- [Compilation and warm-up](jit-compilation.md)

## Times and missing readings

- [The time grid and missing readings](time-grid.md). **Superseded in part** by [declared time grids](declared-time-grids.md)
- [Declared time grids](declared-time-grids.md)
- [Filling missing readings](gap-fill.md). **Superseded** as the default by [the likelihood](likelihood-on-chunks.md)
- [The likelihood on a cluster's chunks](likelihood-on-chunks.md). Its costs are **superseded** by the next entry
- [Searches on long series with missing readings](gap-search-speed.md). Its solver is **superseded** by [the sparse solver](sparse-solver.md), and its Hessian by the next entries
- [The search with gaps at full size](gap-search-at-full-size.md), which sums up the following seven
- [Slow MA roots on series with gaps](slow-roots-with-gaps.md)
- [Two passes for a long series with gaps](gap-sample.md)
- [The Hessian of a series with gaps](analytic-hessian.md)
- [The sweeps of the sparse solver](sparse-sweeps.md)
- [The sparse solver's work outside its sweeps](missing-row-work.md)
- [The rounds of a search with gaps, and their tails](search-rounds.md)
- [The first search on a series with gaps](first-search-with-gaps.md)

## Chunks and scheduling

- [Layout, merging and hedging](layout.md). **Superseded in part** by [clustering](clustering.md) and [one layout](one-layout.md)
- [One layout: the chunk size belongs to the cluster](one-layout.md)
- [Chunks on the replicas of clustered blocks](chunk-placement.md)
- [From a sorted block to a summarized chunk](chunk-rebuild.md)
- [Scattered corrections](corrections.md)
- [Processor time of redistribution](redistribution.md)
- [The exchange on unequal machines](exchange.md)
- [From a load's commit to sorted ranges](cold-sort.md)
- [The cold and the restarted search on 100 machines](cold-search.md)
- [The end of a pass on machines whose speed varies](preemption.md)
- [Preloading](preloading.md)
- [One scheduler, and its simulation](scheduler.md)
- [Searches on drivers](drivers.md)
- [Many analysts at once](analysts-under-load.md)
- [The driver at 50,000 chunks, and the queue of scans](scan-queue.md)
- [Searches whose chunks exceed the workers' memory](search-admission.md)
- [The limits at full size](limits-at-full-size.md)
- [The final checks of release 0.7.0](final-checks.md)
- [From 100 to 1,000 machines](scaling.md)
- [Where the time goes](where-the-time-goes.md)
- [One run on 500 machines](large-cluster.md)
- [Searches as worker tasks, and fits of many series](many-series-fits.md)
- [Pooled fits](pooled-fits.md)
- [Merged series on a cluster: owners and their copies](series-copies.md)
- [A million series](million-series.md)
- [The nightly forecast](nightly-forecast.md)

## Storage and replication

- [Block format, codecs and the chunk sort](storage.md)
- [The sorted form as the stored form](clustering.md)
- [Keys, times and ranks as separate types](key-codec.md); its list of code is superseded by the next entry
- [Tables of many series: keys, uniqueness and corrections](series-keys.md)
- [Replica placement](placement.md), partly superseded by [replica groups and zones](replica-groups.md)
- [Repair, garbage collection and compaction](maintenance.md)
- [Scans of shuffled tables](scans.md)
- [Value filters and the list of gaps](value-filters.md)
- [Which worker a data directory is](worker-identity.md)
- [Restore points](undo.md)
- [Deleting old searches](search-retention.md)
- [Backup, restore and privileges](backup.md)

## Catalog

- [The catalog on Raft](catalog.md)
- [The commit path: batches, confirmations and draining](commit-path.md)
- [A coordinator returns with an empty, old or corrupt disk](rejoin.md)
- [A catalog that goes back in time](rollback.md)
- [Telling a torn end from damage to an acknowledged entry](log-damage.md)
- [A leader whose fsync does not return](disk-stall.md)
- [Concurrent Raft messages](raft-message-races.md)
- [Failure detection on a busy coordinator](failure-detection.md)
- [The cluster version](cluster-version.md)
- [Changing the coordinators of a running cluster](coordinator-changes.md)
- [Witnesses across zones](witness-zones.md)
- [Identities of users and tables](user-and-table-identity.md)

## Memory

- [One memory budget, shared fairly](memory-budget.md)
- [What a fit reserves](fit-memory.md)
- [Another user's latency under overload](user-isolation.md)

## SQL and loading

- [One description of each search option](search-options.md)
- [Serving the PostgreSQL protocol](wire-protocol.md)
- [Query engine](query-engine.md). **Superseded in part** by [query processes](query-processes.md) and [translation](query-translation.md)
- [Translating queries](query-translation.md)
- [A typed expression tree](bound-expressions.md)
- [Plan fragments on the workers](plan-fragments.md)
- [DuckDB in child processes](query-processes.md)
- [Savepoints and REPEATABLE READ](savepoints.md)
- [Lookup tables, views, temporary tables and ALTER TABLE](tables-and-views.md)
- [COPY throughput](copy.md)
- [Loading files](file-loading.md). **Superseded in part** by [rules](loader-rules.md)
- [Rules instead of guesses in the loader](loader-rules.md)
- [Loads on all cores and workers, and export](parallel-loads.md)
- [An analyst's steps: obstacles and times](analyst-steps.md)

## Tests

- [Fault testing](fault-testing.md)
- [Exact counts of work in process tests](exact-work-counts.md)

## Measurements of earlier releases

- [The baseline](baseline.md)
- [Random orders, beside release 0.1.0](order-search.md)
- [The figures of release 0.1.0](release-0.1.0.md)
- [Measurements of release 0.3.0](release-0.3.0.md)
- [Measurements of release 0.4.0](release-0.4.0.md)
- [What the corrections of release 0.5.0 cost](release-0.5.0.md)
- [What the corrections of release 0.5.1 cost](release-0.5.1.md)
- [Measurements during the development of release 0.6.0](release-0.6.0.md)

## Bugs

Each has its cause, its fix and its test.

| Directory | Subject |
|---|---|
| [automatic-orders](bugs/automatic-orders) | Periods and differences of `orders => 'auto'` |
| [catalog](bugs/catalog) | Raft, witnesses, and old, full or damaged disks |
| [cluster](bugs/cluster) | Connections between nodes, worker identity and users |
| [command-line](bugs/command-line) | Commands other than `load` |
| [estimator](bugs/estimator) | Minima, standard errors and intervals |
| [gaps](bugs/gaps) | Missing readings |
| [loader](bugs/loader) | `arimadb load` |
| [memory](bugs/memory) | Exhausted heaps, deadlocks and starvation |
| [recovery](bugs/recovery) | `arimadb recover` and restore |
| [regression](bugs/regression) | Regressors and the times that they apply to |
| [searches](bugs/searches) | Snapshots, chunks and progress of searches |
| [sql](bugs/sql) | Statements, queries and query processes |
| [storage](bugs/storage) | Blocks, repair, clustering and decommissioning |
| [stored-models](bugs/stored-models) | Applying a stored model to later rows |
| [tests](bugs/tests) | Tests that failed at random, or passed without testing |
| [time-grid](bugs/time-grid) | Intervals, time zones and forecast times |
