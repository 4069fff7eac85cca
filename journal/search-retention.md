# Deleting old searches

## Problem

Searches never expired, and a full catalog refuses new ones. `arima_delete` takes one statement and one commit for each search, 71 ms in an earlier measurement.

## Options

These were compared on paper. None is on the path of a search.

| Option | Outcome |
|---|---|
| A record that lists the ids to delete | Rejected. It needs batches to stay within the size of a record, and an expiry that was planned before the retention was raised would still delete |
| **A record that holds the predicate** | Chosen. The state machine selects the searches, so the deletion is atomic, its count is exact, and it follows the retention and the tables at its position in the log |
| `'0'` turns the retention off | Rejected. For restore points it means "keep nothing". Here it is refused, and NULL turns the retention off |
| The retention in backups | Rejected. Restoring a backup that is older than the retention would delete its searches within 30 s |

One call deleted 2,002 searches in 94 ms, as timed by psql, on a loaded machine with three local coordinators (one run).

## What depends on a search

- **MADlib's model tables** hold only a fit id, so an expiry would break `madlib.arima_forecast` on a table that its user regards as permanent. The id is the table's
  only key, and so is visible in the manifest without reading a block. A reference count in the catalog would have missed the tables of earlier releases.
  An ordinary table whose time column is named `_row_id` can keep a search too, which costs only memory.
- **A model table that is not committed yet** keeps nothing. If its search is deleted first, its forecast fails with `fit_id ... does not exist`.
- **A waiting client** reads its outcome after the search has finished. The minimum retention of one minute leaves it time.
- **A `request_id`** becomes free, as after `arima_delete`.
