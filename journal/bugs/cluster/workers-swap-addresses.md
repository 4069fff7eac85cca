# Workers that swapped addresses were never reached again

Case: `contracts_workers_swap_addresses.py`. Found by a model that tested the contracts with libraries and the operating system.

**How it showed.** Every write failed with "a call for worker 3 reached worker 2".

**Cause.** gRPC resolves a name again only when a connection fails.

**Fix.** A refusal by the wrong node replaces the connection, at most once a second.

**Test.** `NodeIdentityTest.connectionToTheWrongNodeIsReplaced`.

**Cost.** None.
