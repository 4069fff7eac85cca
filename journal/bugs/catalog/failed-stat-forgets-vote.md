# A failed `stat` could make a coordinator forget its vote

No case script. Found by a model that read Ratis's source; it was not shown on real processes.

**Cause.** Ratis calls `File.exists` before it loads `raft-meta`, and takes any failure for term 0 without a vote. The coordinator could then vote twice in a term.

**Fix.** Before the server starts, `LogRecovery.checkLoadedTerm` compares the loaded term with the file's. A difference fails the start.

**Test.** `RaftCatalogTest.serverRefusesToStartWithAnEarlierTermThanItsFileHas`.

**Cost.** None.
