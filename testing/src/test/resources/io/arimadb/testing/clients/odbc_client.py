"""Uses psqlODBC without autocommit, in which it sets a savepoint for each statement. Connects by the PG* variables."""

import contextlib
import datetime
import os
import sys

import pyodbc

connection = pyodbc.connect(
    driver=f"{sys.prefix}/lib/psqlodbcw.so",
    server=os.environ["PGHOST"],
    port=os.environ["PGPORT"],
    database=os.environ["PGDATABASE"],
    uid=os.environ["PGUSER"],
    autocommit=False,
)
cursor = connection.cursor()
start = datetime.datetime(2020, 1, 1)
rows = [(start + datetime.timedelta(minutes=30 * index), index / 4, "Wést") for index in range(3)]
cursor.execute("CREATE TABLE odbc_load (ts timestamp, value double precision, note text)")
cursor.executemany("INSERT INTO odbc_load VALUES (?, ?, ?)", rows)
with contextlib.suppress(pyodbc.DataError):
    cursor.execute("INSERT INTO odbc_load VALUES ('2021-01-01', 1 / 0, '')")
connection.commit()
cursor.execute("DELETE FROM odbc_load WHERE ts > ?", start)
assert cursor.rowcount == 2
connection.rollback()
assert [tuple(row) for row in cursor.execute("SELECT * FROM odbc_load WHERE value >= ? ORDER BY ts", 0)] == rows

assert "odbc_load" in [table.table_name for table in cursor.tables()]
columns = [(column.column_name, column.type_name) for column in cursor.columns("odbc_load")]
assert columns == [("ts", "timestamp"), ("value", "float8"), ("note", "text")], columns
assert list(cursor.primaryKeys("odbc_load")) == []
assert list(cursor.statistics("odbc_load")) == []
cursor.execute("DROP TABLE odbc_load")
connection.commit()
