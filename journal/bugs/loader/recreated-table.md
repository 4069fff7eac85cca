# A load into a recreated table swapped columns

Case: `loader_recreated_table`. Found by a model testing the loader.

`load` read the schema before its transaction, and sent binary rows by position.

**Fix.** It reads the schema again after the COPY, from which point a drop fails the commit, and refuses a difference. A column list
in the COPY would not notice a changed type of the same width.

**Test.** `ConcurrentLoadTest.recreatedTableGetsNoRows`.
