# DuckDB in child processes

## Problem

DuckDB's `memory_limit` covers its sorts and hash tables, but not lists, strings or plans, and it notices an interrupt only
between chunks. With a 5 s `statement_timeout`, `generate_series(ts, ts + 999998)` over 50,000 rows took the coordinator of
0.1.0 past 10 GB in 15 s, where we killed it. A CUBE of 15 ran for 8.3 s. One idle cursor over a sort made another user's sort
fail, since all shared one limit.

## Options

| Option | Verdict |
|---|---|
| More limits on tokens and arguments | They cover only the cases that somebody has tried. They stay, for their clear messages |
| A process for each statement | Starting a JVM with DuckDB takes seconds, and each idle cursor would keep one. Not built |
| One child for everyone | A kill ends every user's cursors. Not built |
| A pool whose processes belong to a user while that user has open statements | Chosen |

Parsing runs in the child too, since the parser has crashed before ([query-engine.md](query-engine.md)). Scans, searches and
functions with side effects stay in the coordinator; the child asks for rows over a Unix socket. Resident size is polled, because
an address-space limit would also count the JVM's reservations and thread stacks.

## What failed

- **No admission.** 127 concurrent `INSERT ... SELECT ... LIMIT 1000000` of one user passed the process's limit together, and all
  failed. At most 16 queries of tables now run in a process, and all 127 finish.
- **Sharing a process after a 100 ms wait**, to avoid waiting for a JVM. A test showed a runaway query joining another user's
  cursor and ending it. The pool keeps three processes instead, since one user can occupy two.
- **A reader thread for each statement**, to notice a cancellation. It cost extra wake-ups for each message. Cancellations now
  travel over standard input. Together with larger pages, `SELECT n + 1` went from 15-21 ms to 12-17 ms, which is within the noise.

## Result

The `generate_series` query fails after 3.5 s with the limit named, the CUBE ends at 5.0 s, and the other user's sort succeeds.
That user's searches stay under 0.22 s meanwhile. 24 common tables that each double a string fail in 0.5 s at DuckDB's own limit;
those that double rows or references finish in under 0.2 s.

Isolation has a price. These are medians of two alternating runs through psql, on a machine with a load of 40 on 32 cores. They
include every other change since 0.1.0, such as the typed translator.

| Statement | 0.1.0 | Now |
|---|---|---|
| A search of 12 orders on 20,000 rows | 114, 53 ms | 62, 41 ms |
| `SELECT n + 1`, not cached | 7.6, 4.4 ms | 17, 12 ms |
| An expression over 10 rows of a table | 23, 21 ms | 35, 31 ms |
| `stddev(value + 1)` over 2e7 rows | 1.16, 1.09 s | 1.60, 1.55 s |
| `INSERT ... SELECT` of 5e6 computed rows | 0.95, 1.06 s | 3.3, 2.3 s |

Results cross the socket as tagged values, row by row, and the two processes take turns. Sending columns, and computing the next
page while the coordinator reads one, are the obvious next steps.
