# `--replace` refused a file without a NOT NULL column

Found by a model that tested 0.6.0. Case: `loader_replace_refuses_absent_not_null_column`.

Cause: the upsert proposed NULL for an absent column, and NOT NULL is checked before the conflict, as in PostgreSQL. Fix: if such a column is absent, the proposed rows take it from
the stored rows by a left join, within the files' times and series. A new key still fails with `23502`. UPDATE was rejected, since it accepts a key that the files repeat.

Test: `LoadCommandTest.replaceKeepsAbsentNotNullColumn` and `replaceKeepsAbsentNotNullColumnOfEachSeries`. Cost: one catalog query if a column is absent, and the join for loads that used to fail.
