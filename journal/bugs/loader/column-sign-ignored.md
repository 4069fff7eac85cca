# A file's column `A-` filled a table's column `A+`

Found by a model testing the loader, as a lead without a script. `--replace` overwrote import readings with export readings,
because `ColumnNames` compared only letters and digits. The same held for `Price ($)` and `Price (€)`, and for `1.11` and `11.1`.

Names now must agree in their signs and in the separators between digits, and their symbols must not conflict. A `-` or `+` that
joins two words, and the symbol of a unit, may be absent from one name, so `Day-ahead price (€/MWh)` still fills
`day_ahead_price_mwh`. Test: `AmbiguousInputTest.refusesColumnWithOtherSymbols`.

Cost: `A+` no longer matches `a`, which `A-` would match too. Such a load needs `--columns`.

A model testing that fix found that `A＋`, `A⁺`, `aFRR ↑` and `NO1→SE3` still matched their opposites (`opposite_symbols_match_column`),
because the list of symbols was mostly ASCII. Symbols are now compared in NFKC, every dash is a minus, arrows count as signs, and all
non-ASCII mathematical and other symbols (Unicode's Sm and So) must not conflict. A `→` that joins two words may be absent, like a hyphen.
Test: `ColumnNamesTest.distinguishesNamesByNonAsciiSymbols`. Cost: `aFRR ↑` no longer matches `afrr`, nor `Temp °C` `temp-c`.

A model testing that found that NFKC maps `₨`, `℉` and `㎿` to letters, which were then dropped, so `Price (₨)` replaced `Price ($)` (`unit_symbols_match_column`).
Each symbol is now selected first, and compared with its letters. The same test covers it.

A model testing the loader found that `‰` matched `%`, `″` matched `′`, and `$/€` matched `€/$` (`loader_punctuation_units_match`). Unicode classes `‰` and the primes as punctuation,
and the order of symbols was ignored. They now count as symbols, and the order must agree. The same test covers it.
A model testing that found that `Year-on-year %` no longer matched `% year-on-year` (`loader_hyphen_counts_as_unit_symbol`), nor `Sea salinity (‰)` `sea-salinity`. Hyphens now have no order, and do not conflict with those units.
