# One failed open deleted an intact log

Case: `contracts_open_error_deletes_log.py`. Found by a model that tested the contracts with libraries and the operating system.

**How it showed.** A coordinator at the descriptor limit restarted its Raft server, and its only segment was gone.

**Cause.** With the policy `WARN_AND_RETURN`, Ratis takes any `IOException` for the end of a segment, and deletes one from which
it read nothing. `StoredLog` made the same mistake with a `FileNotFoundException`, a failed start set the whole log aside, and
`findMessage` and `listFiles` took a failed `stat` for absence.

**Fix.** `SegmentFile` reads the bytes first and parses them in memory, so only content counts as damage, and it cuts the file
itself. Ratis runs with the policy `EXCEPTION`. A failed start changes no file: the process exits, or a running one tries again.
Only `NoSuchFileException` means absent.

**Test.** `StoredLogTest.failureTo*`.

**Cost.** A coordinator whose disk keeps returning read errors does not start until its directory is emptied.

**Other options.** Ratis's reader could not be kept, since it throws a plain `IOException` both for `EIO` and for some kinds of
damage.

**A second cause.** The case then passed with one failed `open`, but its variant `limit` still lost the log after 10 restarts.
Ratis takes a failed listing of its only storage directory for a new installation, and formats it. It now has a second directory,
which never exists, and so fails instead (`StoredLogTest.ratisDoesNotFormatADirectoryThatItCannotList`). Ratis still takes a
failed `stat` of its term file for that file's absence.

In one of three further runs the log survived, but the server never started again: Ratis had begun to close by itself and still
held its lock. A restart now closes the old log and storage directly (`RaftCatalogTest.serverThatNeverFinishesClosingIsReplaced`).
Why that close did not finish was not established.
