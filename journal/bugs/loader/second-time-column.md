# An interval's end was stored an hour late

Found by a model that tested 0.6.0. Case: `loader_second_time_column_is_shifted`. Across the autumn change, 4 of 32 quarter hours ended 75 minutes after their start.

Cause: outside the time column, `TimeParser.parseValue` took the second occurrence of a repeated time, and moved a skipped one forward.

Fix: `SecondaryTimeParser` refuses both. `--occurrence` resolves a repeated time, also relative to the time of its row. Resolving it by the file's order was rejected: an audit column has none.

Test: `SecondaryTimeParserTest`. Cost: such files need the option. With a relative value, the part of the file that holds the hour is encoded row by row.
