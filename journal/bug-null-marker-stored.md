# A numeric --null marker was stored as a reading

Case: `loader_null_marker_stored`. Found by a model testing the loader.

`--null=-99.9` missed a workbook's -99.90000000000001, which is the same double. So did `-99` for `-99.000`, and `-999` for `-9.99e+02`. The
[first fix](bug-misread-cells.md) only removed final zeros from the text, since the decimal separator is not known while formats are detected.

`RowEncoder` now also compares the parsed cell with the parsed markers. With `--null`, each number is parsed twice.
Test: `EqualNumbersTest.comparesNullMarkerAsNumber`.

A model testing the fix found that a `bigint` marker above 2^53 also matched its neighbours (`loader_valid_files_refused`). Such a marker is
compared as text only. Seen once and left: `--null=-99.999` means -99999 in a file with decimal commas, so it misses `-99,999`.
