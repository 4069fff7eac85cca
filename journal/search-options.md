# One description of each search option

## Problem

An option of a search was written out in seven places: SQL's parameters, the request, the protobuf message, its two conversions, the view, and the command line with a separate parser for `--sequential`.
Four options were about to be added, and more are planned. Two of the seven existing ones had no column in `arima_fits`.

## Decision

`SearchOptions` lists each option's name, type, scope, default and help text. SQL's parameters, the columns, the command's options and the rewriting of messages for the command line are loops over that list.
`method` then took one entry, and the line that hands it to the estimator.

| Stored form | Verdict |
|---|---|
| One protobuf field for each option | Each option needs a field and two conversions |
| The client's texts | `time_from` depends on the session's zone and on the table's type, so it would change its meaning |
| One map of resolved values | A retry with a `request_id` would differ from its search once a default has changed, as `time_zone` does between sessions |
| Two maps of encoded values: the arguments, and the defaults at submission (chosen) | A retry is compared only in the options that either call gave |

These were compared on paper. A search that was stored before an option existed gets the option's legacy value, and the five fields of earlier formats are read into the same maps.
The catalog's estimate for a search rose from 1 to 2 KiB to cover the maps; their size was not measured.

The command line now passes texts, so the server or `OptionValues` reports an invalid value, and picocli no longer does.
