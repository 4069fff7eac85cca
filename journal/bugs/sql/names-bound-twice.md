# A name meant another table than the user's

Cases: `keys_temporary_copy_is_empty`, `review_temporary_copy_is_empty`, `keys_qualified_name_means_temporary_table`, `keys_view_reads_temporary_table`, `keys_view_needs_reader_search_path`,
`contracts_catalog_shows_temporary_table_as_public` and `operator_upgrade_hides_table`. Found by models that tested 0.6.0.

**How it showed.** `CREATE TEMP TABLE t AS SELECT * FROM t` stored no row. `TRUNCATE t, public.t` left the permanent table. A function in a view read its reader's temporary table, and a view
failed without `public` in the reader's search path. The catalogs listed a temporary table as `public.t`. A table `arima_models` of 0.5.2 read as empty.

**Cause.** FROM items, functions' arguments and commands each had their own rule, and a statement resolved a name again after it had created a table of that name.

**Fix.** `TableName` has the one rule: a name with a schema, or in a view, never means a temporary table. `NameResolver` applies it once for each name of a query, and the plan is valid only while
those bindings hold. CREATE TEMP TABLE keeps the earlier meaning of its name until it ends. A command keeps both forms of a name. An existing table precedes a system view, and a backup's table of
such a name can be restored. The catalogs list temporary tables in `pg_temp_1`.

The same mistake, without a case: CREATE VIEW accepted a name that a temporary table hid, and another session's temporary table. Functions refused `'public.t'`. MADlib's functions could not read a temporary table.
DROP VIEW passed a temporary table of that name. IF EXISTS and IF NOT EXISTS ignored views. A temporary table needed `public` in the search path.

**Rejected.** Looking a system view's name up in the statement's snapshot: the cluster's views must answer without a quorum. The coordinator's local state decides, since only RESTORE can create such a table.

**Tests.** `TemporaryTableTest`, `ViewTest`, `SystemViewNameTest` and `DifferentialDdlTest`.

**Cost.** An output table `'public.t'` is now `t`, and no longer a table with a dot in its name. While a table hides a system view, the commands that read that view fail.

**Open.** A view's `'t'::regclass` is still resolved by its reader.
