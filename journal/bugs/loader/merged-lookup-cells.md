# Merged cells of a lookup sheet became NULL

Found by a model that tested the successor of 0.6.0. Case: `clients_lookup_merged_cells_become_null`. `--replace` overwrote the feeder of all but each group's first meter with NULL.

Cause: `WorkbookFile` exempted rows without a number or a date, which are notes beside readings but data in a lookup table.

Fix: every row of a lookup table is checked.

Test: `WorkbookTest.refusesMergedCellInALookupSheetOfTexts`. Cost: none.
