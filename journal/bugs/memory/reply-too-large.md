# A pass's response exceeded 64 MiB on a worker with many cores

Case: `caches_reply_too_large`. Found by a model testing the caches and reservations of fits.

**How it showed.** With 64 cores, 8 to 24 of 32 seasonal fits failed with `a message between nodes exceeds the limit`.

**Cause.** A worker starts no chunk once its response has 16 MiB, but one chunk for each core was already running. A batch of fits was
limited by its inputs only.

**Fix.** `RequestSize` lowers the concurrency until the running chunks can add at most 40 MiB. A batch closes at 4 MiB of results for one chunk.

**Test.** `RequestSizeTest`.

**Cost.** Passes with results above 300 KB a chunk do not use all of 64 cores.

A relay still merges its group's responses without a limit. It is used from 2,000 workers on, and a failed relay is bypassed.
