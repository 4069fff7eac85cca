# Cells after the first 1,000 rows were misread

Case: `loader_late_ambiguous_values`, `loader_late_identifiers`. Found by a model testing the loader.

`1.024` after 1,000 rows of `872` became 1.024, `23/01/24` after ISO dates became 2023-01-24, and 18-digit meter numbers were
rounded to one value. A replacing load then deleted other rows.

**Cause.** Formats and types were chosen from a sample, and applied to later rows unchecked.

**Fix.** `CellForms` reads the whole file and keeps the first cell of each form in each column. Every detector that asks whether
some cell exists now asks those. `RowEncoder` refuses identifiers in a floating-point column of an existing table, or of a table that
an earlier file of the command defined.

Refusing only the late cell was the alternative. It needs no pass, but gives a row another verdict at line 1,001 than at line 2, and
needs a check in the encoder for every detector. Whether a column holds numbers, times or text is still decided by the sample's
majority; a later cell that disagrees is refused, or stored whole as text.

**Cost.** One more parallel pass over each file, and two over a workbook's XML. Zero-padded readings in an existing table with several
value columns need `--column-type`.

**Test.** `CellPositionTest` moves a row across the end of the sample and requires the same rows or the same refusal.
