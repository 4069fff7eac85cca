# Nothing bounded the catalog

Case: `stress_catalog_outgrows_heap`. Found by a model testing the system under load.

**How it showed.** About 600 empty tables of 1,501 columns ended two of three coordinators with heaps of 128 MiB, and again after a restart.

**Cause.** Every coordinator holds the whole catalog, outside its memory budget, and no command checked its size.

**Fix.** Before a coordinator proposes a new table or search, `CatalogSize` estimates the catalog, and refuses with `54000` beyond a third of
its heap. The check is not in the state machine, because heaps differ and change, and an old log must replay as it did. So a catalog beyond
the limit still starts, and accepts DROP, `arima_delete` and writes.

The estimate includes the tombstone lists of queued searches, of which each version with a deletion has its own.

**Test.** `CatalogSizeTest`.

**Cost.** At 4 KB a fit, 500 fits a day take 0.7 GiB a year, so each such year needs 2.2 GiB of heap; before, the coordinators crashed somewhat later.
A coordinator with a smaller heap than its peers is not protected from their commands.
