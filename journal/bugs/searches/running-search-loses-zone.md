# A search that spanned the upgrade from 0.5.2 completed on a UTC grid

**Found by** a model that tested 0.6.0 (`operator_upgrade_running_search_zone`). A queued search on Berlin's midnights completed with only a warning, and its forecasts were at 23:00 of the previous date.

**Cause.** Release 0.5.2 inferred the zone, so its searches store none. Without a zone, 0.6.0 neither inferred one nor checked the rows. `ResolvedOptions.checkSameRows` needs a complete fit to compare with.

**Fix.** `ResolvedOptions.resolveSeries` gives such a search the checks of a new one in a UTC session. Its fits then fail, with the argument that a new submission needs. Complete fits keep their grids.

**Test.** `ResolvedOptionsTest.refusesRowsWhoseZoneAnEarlierReleaseGuessed`.

**Cost.** An unfinished search of 0.5.2 on irregular times fails too, and must be submitted again with `on_gap => 'consecutive'`.
