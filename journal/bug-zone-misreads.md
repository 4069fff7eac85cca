# Times that named their zone were stored up to 15 hours off

Case: `loader_zone_misreads`. Found by a model testing the loader. Test: `ZoneSuffixTest`.

| Cell | Cause | Fix |
|---|---|---|
| `cst` with Asia/Shanghai | Only upper case was looked up, so SQL's American meaning applied | Case is ignored |
| `MSK` in 2012 | The current offset applied to every date | It applies if most zones with the name had it then. Otherwise the rules of `--time-zone` decide, or the cell is refused |
| `EST` with Australia/Sydney, `AST` with Asia/Riyadh | The JDK knows only the American meanings | Refused if no zone in the area of `--time-zone`, or of an alias of it, has the name |
| `01:00 - 03:00 EDT` in spring | The start took the offset of the end | `RangeOffsets` finds a clock change within the interval. It resolves one of `--time-zone`, and refuses another |

Rejected: always taking a zone's own abbreviation from its rules at that date. America/Chihuahua is `CST` now but was `MST` in 2020,
so `CST` would have meant -07:00.

Cost: a file with another continent's abbreviations cannot be converted by `--time-zone` while it is loaded. Intervals with a numeric
offset after only their end need `--time-zone` if any zone changes to that offset within one of them.

Remaining guesses: without `--time-zone`, `EST` and `AST` are American. An interval that starts in the repeated hour starts at its
second occurrence, unless its length or the column's usual length shows otherwise.
