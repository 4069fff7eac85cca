# `--replace` deleted another series

Case: `known_replace_overwrites_other_series`. Found by a model testing the limits that the documents admit.

Twenty meters with one row each were replaced by twenty others, since their numbers looked like readings.

**Cause.** `LabelColumns` guessed from the stored values which columns hold readings. Three releases refined the guess, and each
still deleted rows for some table.

**Fix.** The guess and its unit test are removed. Every column is a label, except a number that is the only column beside the time.

**Cost.** A correction of a table with several value columns needs `--series-columns` or `--replace-times`. Three tests in
`LoadCommandTest` relied on the guess for a correction; they now expect the refusal or pass an unchanged row, and check the
correction with the option.

**Tests.** `LoadCommandTest.replaceRefusesRowsWithAnotherIdentifier` and `replaceNeverGuessesWhichColumnsHoldReadings`.
