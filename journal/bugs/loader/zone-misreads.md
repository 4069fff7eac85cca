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

A model reading the code found three more, each confirmed by a test in `ZoneSuffixTest`:

| Cell | Cause | Fix |
|---|---|---|
| `AST` without `--time-zone` | The JDK has no abbreviation for Arabia, so the name seemed unambiguous | It needs a region, and means +03:00 with an Arabian one |
| `2024-01-31+01:00` beside a period or a time of day | The date was parsed as a local time | Refused unless `--time-zone` has that offset on the date. `Z` still marks a plain date |
| `01:30 - 04:10 EST` in autumn | The start was taken as the second occurrence | Refused if the length is neither the usual one nor a divisor of an hour |

`EST` stays -05:00, its only meaning in the time zone database and in PostgreSQL.
