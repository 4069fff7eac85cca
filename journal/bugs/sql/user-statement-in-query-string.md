# User statements survived the rollback of their query string

Case: the check `user_statement_in_query_string` of `review_unchecked_paths`. Found by a model reviewing the code.

## Symptom

In `CREATE TABLE ...; CREATE USER ...; SELECT 1/0`, the table was rolled back and the user stayed.

## Cause

User statements commit at once, and were refused only after BEGIN.

## Fix

They and RESTORE are also refused, with 25001, after a write of the implicit transaction or before another statement of it. The
extended protocol looks at the type of the next message.

## Test

`ProtocolTest.refusesAUserStatementThatSharesAnImplicitTransaction`. `ConnectionSecurityTest` sent two DROP USER statements in one
string, and now sends them separately.

## Cost

A script that sends CREATE USER and GRANT as one string must send them separately. psql does so for a file.

## Failed or rejected attempts

None.
