# A file that changed during a replacing load lost rows

Case: `loader_replace_rewritten_file`. Found by a model testing the loader.

The pass that finds the times to delete and the pass that stores the rows each opened the path, and could read different versions.

**Fix.** After each pass, `FileVersion` compares the size, modification time and file key with those at the start, and the checksum
of the encoded rows with the previous pass's. A difference fails the load before its commit. Keeping the file open was rejected: it
covers a rename but not a rewrite, and the Parquet and workbook readers take a path.

A file that already ends in a truncated number, and does not change during the load, cannot be told from a whole one.

**Tests.** `ConcurrentLoadTest.rewrittenFileChangesNothing` and `growingFileChangesNothing`.
