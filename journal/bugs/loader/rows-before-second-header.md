# Rows before a second header were dropped

Case: `loader_rows_before_second_header`. Found by a model testing the loader.

Two concatenated exports with different columns or delimiters loaded only the second, with exit status 0.

**Cause.** `HeaderDetector` takes the layout from the end of its sample, so the rows of the first export counted as titles.

**Fix.** `Header` refuses a detected header if a line before it resembles a reading, under any of the four delimiters.
`--header-line` still skips such lines on request. A preamble line with a date and a number now needs that option.

**Test.** `FileDialectTest.refusesReadingsBeforeDetectedHeader`.
