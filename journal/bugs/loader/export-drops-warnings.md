# `export` dropped the server's warnings

Found by a model that tested the clients. The export of a forecast whose table had changed since the fit printed no warning, although psql does.

Cause: the driver passes the warnings of a COPY to its connection, which `export` never asked. Fix: it prints them to standard error. No cost was measured.

Test: the forecast's test in `ExportCommandTest`.
