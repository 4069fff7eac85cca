# A commit with many new series ids conflicted with another key

A tester of the core inserted into a keyed table and created one with over 1 MB of ids, in one transaction. One earlier commit of another key failed its COMMIT with `40001`, and one of the same key gave `40001` instead of `23505`.

**Cause.** Such a commit is logged in fragments, and so cannot be sent again after the change log's coarse ranges have refused it. Only a large deletion first checked its keys against the latest rows.

**Fix.** Every commit that is large enough to be staged does so. A nearby write during the staging itself still fails it with `40001`: sending it again would need a record that discards the fragments.

**Cost.** One more probe of the keys, and only if a write has overlapped them.

Test: `PrimaryKeyTest.commitOfOverOneRecordConflictsOnlyWithItsOwnKeys`.
