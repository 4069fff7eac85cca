# Spaces around a text were removed

Found by a model that tested 0.6.0. Case: `loader_padded_ids_become_other_series`. Ids from a `char(6)` column, exported to CSV and loaded with `--replace`,
became a second set of series. A quoted `"F1 "` overwrote the series `F1`.

Cause: both CSV readers and the workbook reader trimmed every cell before its column's type was known.

Fix: a `Row` also has its cells with their padding. Text columns, `--where` and the series of the repeated hour use those, and detection and all other types the trimmed ones.

Keeping the spaces everywhere was rejected: a file with `, ` between its cells would then silently have got new series. A file that also pads its header, numbers or
times is refused at its first padded text, with `--text-padding trim` or `keep`. Keeping only quoted spaces does not help, since `export` does not quote them.

Test: `TextPaddingTest`, `WorkbookTest.storesTheCharactersOfAString`, and `CsvTokenizerTest`, which compares the padded cells of both readers.

Cost: such files need the option. A file that pads only its texts now stores the padding.
For 3,000,000 rows without padding, the client took 5.0, 4.4 and 4.7 s of user time before, and 5.2, 4.5 and 5.2 s after this and the other fixes of the loader (alternating, on an overloaded machine).
