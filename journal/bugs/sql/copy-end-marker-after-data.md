# COPY stored an end marker as a point

A model testing the clients reported this as a lead, without a script. In the text format, `\.` at the end of a data line was decoded as an escape, so the value gained
a point. PostgreSQL 15 ends the data there. `TextReader` now refuses the line with `22P04`, since either meaning may be intended. Test: `CopyFormatTest.refusesEndMarkerAfterData`.

A model testing that fix found two bugs. `a\.b` was still stored without its backslash (`copy_end_marker_inside_line`), where PostgreSQL 15 reports a corrupt marker. And an export
with `NULL '\.'` no longer loaded, since the check preceded the comparison with the null string. `TextReader` now refuses `\.` at any position of a field, unless the field is the null string.
PostgreSQL 15 cannot load such an export: it fails, or ends the data at the first NULL in the last column. Release 0.5.1 could, so that is kept.
Tests: `refusesEndMarkerInsideALine` and `roundTripsNullStringThatContainsTheEndMarker`.

A model that read the code suspected that a one-column COPY with `NULL '\.'` drops a last NULL row. That line is the end marker, as in PostgreSQL 15, with the same row count in text and CSV.
No row that could be stored is lost: the time column is never NULL, whether it is the listed column or an omitted one. Data after the line fails the COPY with `22P04`.
