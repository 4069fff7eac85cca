# Lookup tables, views, temporary tables and ALTER TABLE

## Problem

An analyst's first week met five refusals: a table of text and floats, CREATE VIEW, CREATE TEMP TABLE, RENAME and ADD COLUMN. Blocks, tombstones and the change log all address
rows by a key, and transactions, searches and restore points all refer to a table by its name and id. The options were compared on paper.

## Lookup tables

A hidden last column without a name is the key, and is always 0. A primary key of one text is then a table of series with one row each, so uniqueness, upserts and reads by id needed no new code.

| Option | Why not |
|---|---|
| A row number as the key | Concurrent writers and the workers' fragments would need ranges of numbers from the catalog, and UPDATE would have to select the hidden column |
| A hash of the row | An UPDATE would rewrite only equal rows, but every writer would have to compute it, and rows would come back in a random order |
| Rows in the catalog | A second storage engine, and a million meters do not fit in its heap |

The cost: without a primary key all rows share one key, so an UPDATE rewrites them all.

## Views

A view is its text and its columns, in a map of the catalog beside the tables. The analyzer replaces its name by a subquery, so fragments see through it. Comparisons of its
columns with constants are copied into its query: without that, one meter of 2e7 rows took 0.74 s through a view and 0.10 s from the table.
Binding to table ids, as PostgreSQL does, would need a stored syntax tree or the rewriting of text at each RENAME, and would refuse the usual swap of a table under a view.
Columns are selected by name: by position, a column added to the first table of `SELECT * FROM a, b` would silently shift those of the second.
A view runs with its reader's privileges, so it may call no function that changes anything; an administrator could otherwise be made to.

## Temporary tables

They are ordinary tables under a prefixed name, because fits and fragments run on other nodes, which know only the catalog. The prefix has the coordinator's id, so the record that
starts a coordinator drops what its crash left. Names are resolved at each execution, and a session that has created none never asks the catalog.

## ALTER TABLE

RENAME keeps the id, and so the cached chunks, and moves the table's searches to the new name. Giving the blocks to a new id, as a restore does, looked simpler, but a
transaction pins blocks by table id, and would have read a table of id 0 whose blocks a compaction could free.

ADD COLUMN copies the rows to a new id, which inherits the name, owner, grants, change log and searches. Reading a missing column as NULL would take no time, but every reader,
sorter and concatenator of blocks assumes one list of columns, and a compaction or a writer that began before the change would add blocks of the old width. With a new id,
the existing checks refuse both.

It took 0.29 s for 4.8e6 rows and 7.2 s for 3e8 rows with a primary key, on 32 cores with three replicas.

## Beside PostgreSQL

A script of 136 lines of ordinary statements on these features ran in PostgreSQL 15, and here with and without fragments. It included conditions on views with windows, `LIMIT`, `DISTINCT ON`, `ROLLUP` and outer
joins, temporary tables that hide a view's table, and swaps and savepoints around ALTER TABLE. No answer differed. Refused here were `pg_temp.name`, `ON COMMIT DROP`, temporary views, `RENAME COLUMN`, `DROP COLUMN` and a whole-row value.
