"""Writes and reads a table through psycopg2, using the PG* environment variables."""

import datetime
import decimal
import io

import psycopg2
import psycopg2.errors
import psycopg2.extras

START = datetime.datetime(2024, 3, 1, 0, 0, 0, 250, tzinfo=datetime.timezone.utc)
ROWS = [
    (START + datetime.timedelta(hours=index), -index / 7, START.date(), index % 2 == 0, f"it's \\ {index}")
    for index in range(500)
]

connection = psycopg2.connect("")
cursor = connection.cursor()
cursor.execute("CREATE TABLE psycopg2_rows (ts timestamptz, value float8, day date, flag boolean, note text)")
psycopg2.extras.execute_values(cursor, "INSERT INTO psycopg2_rows VALUES %s", ROWS)
connection.commit()

cursor.execute("DELETE FROM psycopg2_rows WHERE ts >= %s", (ROWS[100][0],))
assert cursor.rowcount == 400, cursor.rowcount
cursor.executemany("INSERT INTO psycopg2_rows VALUES (%s, %s)", [(START, float("nan")), (START, decimal.Decimal("1.5"))])
try:
    cursor.copy_from(io.StringIO("2025-01-01\tinvalid\n"), "psycopg2_rows", columns=("ts", "value"))
    raise AssertionError("COPY accepted an invalid value")
except psycopg2.errors.InvalidTextRepresentation:
    connection.rollback()

with connection.cursor(name="server_cursor") as server_cursor:
    server_cursor.itersize = 64
    server_cursor.execute("SELECT * FROM psycopg2_rows ORDER BY ts")
    assert list(server_cursor) == ROWS
connection.reset()
print("verified", len(ROWS))
