# A refused statement made psqlODBC discard its transaction

Case: `clients_odbc_refusal_discards_transaction`. Found by a model testing the clients.

## Symptom

After three INSERTs, a caught UPDATE error and a fourth INSERT, the commit succeeded with only the fourth row.

## Cause

The driver sends `RELEASE s; SAVEPOINT s; statement` as one string, and rolls everything back if the savepoint has not run. The
parser refused unsupported statements before any statement of the string ran, which PostgreSQL does only for syntax errors.

## Fix

A refusal by the parser is raised when its statement is reached. A syntax error still stops the whole string, unless only
savepoint commands precede it, since this parser also gives 42601 for some of PostgreSQL's grammar.

A model that tested this fix found the same loss, in `clients_odbc_long_statement`, when the whole string was refused: for its length,
its token count or a lack of memory. The savepoint commands at the start of such a string now run too.

## Test

`ProtocolTest.runsTheSavepointBeforeARefusedStatement` and `runsTheSavepointBeforeAStringThatIsRefusedAsAWhole`.

## Cost

Statements before an unsupported one now run, and a COMMIT among them takes effect, as in PostgreSQL.

## Failed or rejected attempts

None.
