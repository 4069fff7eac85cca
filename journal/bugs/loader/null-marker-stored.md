# A numeric --null marker was stored as a reading

Case: `loader_null_marker_stored`. Found by a model testing the loader.

`--null=-99.9` missed a workbook's -99.90000000000001, which is the same double. So did `-99` for `-99.000`, and `-999` for `-9.99e+02`. The
[first fix](misread-cells.md) only removed final zeros from the text, since the decimal separator is not known while formats are detected.

`NullMarkers` now also compares the parsed cell with the parsed markers. With `--null`, each number is parsed twice.
Test: `EqualNumbersTest.comparesNullMarkerAsNumber`.

A model testing the fix found that a `bigint` marker above 2^53 also matched its neighbours (`loader_valid_files_refused`). Such a marker is
compared as text only.

Two more cells depended on the convention. `--null=-99.999` means -99999 in a file with decimal commas, so `-99,999` was stored as a reading. And
removing final zeros made the reading `999,000` of a file with decimal points match `--null=999`. Matching both meanings would turn readings into NULL,
so `NullMarkers` refuses both cells and names the options. Tests: `EqualNumbersTest.refusesCellThatEqualsMarkerInOtherConvention` and
`doesNotTakeThousandsForDecimalsOfMarker`. A marker of six digits, such as `-999.999`, matches as it did before. The second cell was found by a model reading the code.
