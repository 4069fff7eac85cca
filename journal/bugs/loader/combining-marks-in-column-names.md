# Column names that differ in a combining mark matched

A model testing the clients reported this as a lead, without a script. `ColumnNames` removed combining marks as punctuation, so `दिन` matched `दान`, and `ข้าว`
matched `ข่าว`. `load` could fill the wrong column, and `fit` could choose it. Marks now belong to the name, which is compared in NFC. Test: `ColumnNamesTest`.

That fix also kept the variation selector U+FE0F of an emoji, so such a name no longer matched the plain name. Variation selectors
are ignored again (`ColumnNamesTest.matchesNamesWithEquivalentOrOmittedSymbols`).
