# Finnish November was read as March

Found by a model testing the loader, as a lead without a script. Any word that started with the three letters of an English month
matched, as `marraskuuta` does.

`MonthNames` requires the word to be the start of that month's name in one of the JDK's locales. English alone would have refused
`Januar` and `mars`, which loaded correctly. Test: `AmbiguousInputTest.refusesWordThatOnlyStartsLikeMonth`.

Cost: a name that is not English reads the locales' data once.
