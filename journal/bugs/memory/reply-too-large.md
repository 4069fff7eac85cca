# A pass's response exceeded 64 MiB on a worker with many cores

Case: `caches_reply_too_large`. Found by a model testing the caches and reservations of fits.

**How it showed.** With 64 cores, 8 to 24 of 32 seasonal fits failed with `a message between nodes exceeds the limit`.

**Cause.** A worker starts no chunk once its response has 16 MiB, but one chunk for each core was already running. A batch of fits was
limited by its inputs only.

**Fix.** `RequestSize` lowers the concurrency until the running chunks can add at most 40 MiB. A batch closes at 4 MiB of results for one chunk.

**Test.** `RequestSizeTest`.

**Cost.** Passes with results above 300 KB a chunk do not use all of 64 cores.

**Relays**, which are used from 2,000 workers on, reserve three times the estimated results of their group in `RelayMemory` before they call any member. If that does not fit they refuse, and the coordinator calls the members itself.
A response that exceeds its estimate adds the difference on arrival, or is dropped and requested directly. `RequestRelayTest` covers the three cases.

This entry used to say that a relay merges without a limit. In fact it merged nothing: `ChunkService` had no handler for `RelayChunkRequests`, so every such call failed and was bypassed.
The test with real processes compared only results, and the simulation has a relay of its own. `RequestRelayTest` calls the real service.
