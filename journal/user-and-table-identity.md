# Identities of users and tables

## Problem

In 0.2.0 a user was a name. After DROP USER and CREATE USER, the former user's idle session had the new user's privileges, and
the new user owned the former's searches. A fit stored its table's id, but analyses looked the table up by name. Following the
name through the code found more: `request_id`, a COPY in progress, a GRANT in an open transaction, `pg_terminate_backend`, and
the model that `arimadb forecast --table` picks and the readings that it plots.

## Users

| Option | Verdict |
|---|---|
| End a user's sessions at DROP USER | Other coordinators apply the drop later, and a commit can already be on its way. It does nothing for searches |
| Refuse to reuse a name | Breaks scripts that recreate a user |
| A serial id | A recovered catalog or another cluster produces it again. Replicas whose snapshots end at different records would also number their old users differently |
| A random id in the CREATE USER record, checked when each command is applied | Chosen |

An absent protobuf field reads as 0, and a new id is odd. So stored users, records and searches all have id 0 and match each
other as before, with no migration step. The cost is that a name which was reused before the upgrade keeps the former user's searches. We looked for
a way to separate them:

| Evidence in 0.2.0's data | Why it does not suffice |
|---|---|
| The order of the log's records | A snapshot discards them. Replicas take snapshots at different records, so one would orphan a search that another keeps |
| Times | A search stores its submission time, but a user stores no creation time |
| The order of a snapshot's users | It is alphabetical |
| Ownership of the search's table | Anyone may search any table |

So the changelog gives a manual step.

Memory shares, permits, query processes and the fit queue's fairness first went by name, as they grant nothing. But a dropped
user's searches and open cursors continue, and counted against the successor's share. A user named `(caches)` or `ann (series)`
also had an internal share's key. All are now keyed by identity.

## Tables

A warning would have kept a nightly DROP TABLE and reload working. But the forecast of an unrelated table looks plausible, and
scripts do not read warnings, so the call fails and names TRUNCATE, which keeps the id.

## Searches across an upgrade

A search stored only the options that were given, so a changed default changed its remaining fits. It now stores each order's
gap policy. For older searches we first meant to use the record's format version, but snapshots do not keep it, so replicas would
disagree. The complete fits are the same everywhere, and only those of 0.1.0 lack a time grid. Fitting the complete ones again was
rejected, since an outcome is final.
