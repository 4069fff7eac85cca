# --where discarded a second header

Case: `loader_where_hides_second_header`. Found by a model testing the loader.

Concatenated exports with different column orders are refused at the second header, which is an invalid row. `--where` excluded that row like any
other, so two columns were exchanged, or the second export's rows were all excluded.

An excluded row is now invalid if it has no reading and repeats two column names, or has labels up to the last column and no value. Subtotals
and repetitions of the first header are still skipped. A row of units needs `--data-line`, as it does without `--where`.
Test: `RowSelectionTest.whereDoesNotHideAnotherHeader`.

The first version refused an equal header after a byte-order mark, as a model testing the fix found (`loader_valid_files_refused`).
