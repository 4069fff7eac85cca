# A repeated header that ends with a delimiter was refused

Found by a model that tested the clients. Concatenated exports with the header `ts,kwh,` failed at the second header, with `expected a date or time`.

Cause: `Header` removes the empty last cells from the names, but compared them with all cells of a row. Fix: it removes them from the row too. No cost was measured.

Test: `FileDialectTest.skipsRepeatedHeaderThatEndsWithADelimiter`.
