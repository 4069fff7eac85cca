# A repeated column ended the workers

Cases: `stress_repeated_column_crashes_workers`, `stress_widest_table_ordered_scan`. Found by a model testing the system under load.

**How it showed.** `SELECT body, body, ...` with 60 repetitions of a long text ended every replica with `OutOfMemoryError`. A table of
1,600 columns could not be read in time order, and was reported as corrupt.

**Cause.** A scan passed its column list to the worker as it was, so a page grew with the repetitions. An ordered scan appended the time column
even if the list had it, which exceeded the 1,600 columns of a message.

**Fix.** `ProjectedScan` requests each column once, and the repetitions share its vector on the coordinator. A row that they take past 32 MiB,
the limit of any result row, fails with `54000`. An ordered scan reuses the time column. A worker decodes fewer rows at once if there are over 16 columns.

**Test.** `RepeatedColumnTest`.

**Cost.** None was measured.
