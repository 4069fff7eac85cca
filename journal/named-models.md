# Backtests of a search, and names of models

## Problem

On vic_elec, ranks 1 to 4 of one search had week-ahead errors from 5.7 to 9.8%, and finding that took 24 calls. The chosen model then had only an id, so every nightly fit changed the queries that read it.

## Overloads

Existing calls had to keep their columns, and a statement's columns are fixed when it is prepared, before a bind parameter has a value.

| Option | Why not |
|---|---|
| New columns for all calls | `SELECT *` and CREATE TABLE AS would change |
| Columns that depend on an argument's value | Unknown for a bind parameter |
| `arima_backtest_search`, `arima_forecast_named` and so on | Nine more names |
| **Overloads, selected by the named arguments** | Chosen. The registry derives the `model_name` overload of every function that reads a `fit_id` |

A search's backtest is one ordinary analysis for each fit, four at a time on one pinned snapshot. It needs no new message, so it works at cluster version 1. `group_by` does need one: an older driver
would ignore the field and return totals.

## Names

A name is one catalog entry, so a move is one record. `expected_fit_id` makes it a compare-and-set, for two jobs that publish at once. A statement resolves a name once.

| Question | Choice | Rejected |
|---|---|---|
| Deleting a named model | `arima_delete` fails and names it; bulk deletion and retention skip it, as they skip MADlib's models | Dropping the name, which would break a report without notice |
| Copying the model into the name | No: the search stays | A copy would need its own rank, options and backup record |
| History | The previous fit id only | A list would keep every night's search, or dangle |
| Owner | The name's creator, whoever owns the fit | The fit's owner, who could then be locked out by a successor |
