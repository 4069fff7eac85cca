# DECLARE failed in a query string of several statements

No script. Noticed by a model that compared statements with PostgreSQL 15.

`DECLARE c CURSOR FOR ...; FETCH 2 FROM c` in one query string failed with 25P01 outside BEGIN, although such statements form one transaction, as in PostgreSQL.
DECLARE accepted only a block that BEGIN had started. It now also accepts a query string of several statements, and the cursor ends with their transaction.
A DECLARE on its own still fails, as in PostgreSQL.

Test: `ProtocolTest.cursorLastsUntilTheEndOfItsQueryString`.
