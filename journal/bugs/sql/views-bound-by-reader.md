# A view's rows depended on its reader and on later columns

Cases: `keys_view_changes_after_add_column`, `review_add_column_changes_views`, `keys_view_depends_on_reader_time_zone` and `review_view_depends_on_reader_session`. Found by models that tested 0.6.0.

**How it showed.** After ADD COLUMN, a natural join lost its rows, a column list shifted, and a UNION failed. `WHERE ts >= '2024-01-02'` gave 24 rows in UTC and 35 in Melbourne.

**Cause.** A view stored only its text, which each reader bound again.

**Fix.** A view also stores the column names of each relation that it names, and the zone and day of CREATE VIEW. A FROM item in it has only those columns (`FromTranslator.VISIBLE_COLUMNS`), and
`ViewLiterals` converts a literal once its type is known. The view's functions read their options in that zone. Release 0.6.0 keeps the new fields as unknown ones, in records, snapshots and backups, so
they need no cluster version.

A view of 0.6.0 has no bindings. From cluster version 3, the catalog binds it when a relation that its text names is about to change (`UnboundViews`). That changes what a record does, so before
version 3 such a change is refused instead. Its creator's zone is unknown, and so it keeps its reader's: assuming UTC would change the rows of every user outside UTC.

**Rejected, without building them.**

- A subquery that selects the stored columns: the view's conditions would no longer narrow the scan.
- Storing converted literals by position: positions are those of the rewritten text, which a later release may change.
- Replacing old views in the transaction of ADD COLUMN: its user may not own them, and a concurrent CREATE OR REPLACE VIEW would be lost.

**Tests.** `ViewTest`, `TableNamesTest` and `DifferentialDdlTest`, which runs each kind of DDL statement under ten views against PostgreSQL.

**Cost.** A view's record grows by its tables' column names. `'today'` in a new view no longer moves, as in PostgreSQL. A view does not see the columns that only a replacing table has.

**Open.** A literal that is compared with a function's time column of unknown type, which is text, is still read in the reader's zone.
