# Times were stored hours off

Case: `loader_shifted_times`. Found by a model testing the loader.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `UTC+01:00` had the opposite sign | The SQL parser uses POSIX signs | The prefix is removed; other names with digits are refused | `CellConversionTest.readsPrefixedOffsetWithIsoSign` |
| `--unpivot 06:00..05:00` stored 06:00 at midnight | Clock labels were only counted | Each must lie in its period | `TimeLayoutTest.refusesClockLabelsThatDoNotStartAtMidnight` |
| A spring day without h24 was an hour late | A last period of 23 was taken for elapsed numbering | A day must show its numbering, or follow `--period-numbering` or the other days; otherwise it is refused | `ClockChangeTest.refusesDayThatDoesNotShowItsNumbering` |
| Cells with `Europe/Berlin` merged the repeated hour | They bypassed `ClockChangeResolver` | They are local times of `--time-zone`, which is required at a clock change | `ClockChangeTest.resolvesRepeatedHourOfRegionInCells` |

Siblings: `--unpivot` numbered the columns of a file without a header from 2 (`TimeLayoutTest.unpivotsFileWithoutHeader`), and
`--serial-dates` ignored a workbook's 1904 date system (`WorkbookTest.readsSerialDatesInWorkbooksDateSystem`).
