# Two RANGE frames lack their errors

Open. No script. Found by a model fixing SQL, and by one testing its fixes against PostgreSQL 15.

`RANGE NULL PRECEDING` returns rows where PostgreSQL raises an error, and a subquery as the key of a RANGE frame fails with `XX000`.
Release 0.4.0 does the same. No fix has been tried.
