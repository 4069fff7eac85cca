# A search that got its coordinator killed was replayed without limit

Case: `stress_killed_search_replayed`. Found by a model testing the system under load.

**How it showed.** In a container with less memory than the heap may take, a search of high orders got the coordinator killed, and did so again
after each restart.

**Cause.** Only an exit with the JVM's crash report counted against a search.

**Fix.** Counting every kill would fail innocent searches in ordinary faults, and the kernel's counters miss killers in user space. So
`MemoryKills` samples the resident size. A kill counts if the size had risen by 128 MiB since the search started, had reached a new peak in the last
5 s, and is between 0.67 and 1.4 times the largest at the previous such kills. The search fails after four, unless one of its fits finished in between.

**Second attempt.** The case still failed in 2 of 3 runs. The size can rise by 200 MiB in 50 ms, so the last samples before kills at 700 MiB ranged from 481 to 720, and a
tolerance of 15% restarted the count. Samples are now five times as frequent, and may lie further below the earlier ones.

**Third attempt.** The case failed once on b6eb94d6, with six kills, on a heavily loaded machine. That run's samples were not kept. In 20 further kills at 700 MiB under load, the last samples
ranged from 547 to 746 MiB. One was over 0.4 s old, probably because a garbage collection stops the sampler while it touches new pages. If the first two samples are low, an
accurate third one exceeded the ratio of 1.18 and restarted the count, which gives six kills. Resampling the 20 values fails the case in 0.9% of the runs with that ratio, and in none with
today's 1.4. Samples that differ by more still restart the count, which delays the search's failure.

**Test.** `MemoryKillsTest`. `CrashLoopTest` still shows that plain kills do not count.

**Cost.** A leader reads its size fifty times a second while searches run. Four ordinary kills of one coordinator with that exact pattern would fail
a search, which can be submitted again.

A worker that a search keeps ending is not recognized: the search fails at `--fit-wait-timeout`, and the worker restarts until then.
Counting workers' deaths against a search would fail the searches that only ran beside it, so each cause is fixed instead: [the buffers of chunks](../memory/chunk-views-exhaust-heap.md),
[sent rows](../memory/sent-rows-exhaust-heap.md), and [late rows and chunks beyond the heap](../memory/overlays-exhaust-heap.md). No other is known.
