# COPY stored an end marker as a point

A model testing the clients reported this as a lead, without a script. In the text format, `\.` at the end of a data line was decoded as an escape, so the value gained
a point. PostgreSQL 15 ends the data there. `TextReader` now refuses the line with `22P04`, since either meaning may be intended. Test: `CopyFormatTest.refusesEndMarkerAfterData`.
