"""Writes and reads an Arrow table with ADBC. Connects by the PG* variables."""

import datetime

import pyarrow
from adbc_driver_postgresql import dbapi

start = datetime.datetime(2020, 1, 1)
table = pyarrow.table({"ts": [start, start + datetime.timedelta(minutes=30)], "value": [1.5, None], "note": ["a", "b"]})
with dbapi.connect("postgresql://") as connection, connection.cursor() as cursor:
    cursor.adbc_ingest("adbc_load", table)
    connection.commit()
    cursor.execute("SELECT * FROM adbc_load ORDER BY ts")
    assert cursor.fetch_arrow_table() == table
    cursor.execute("SELECT ARRAY[0.5, 2]::float8[]")
    assert cursor.fetchall() == [([0.5, 2.0],)]
    assert connection.adbc_get_table_schema("adbc_load") == table.schema
    objects = connection.adbc_get_objects(table_name_filter="adbc_load").read_all().to_pylist()
    assert "'column_name': 'note'" in str(objects), objects
    cursor.execute("DROP TABLE adbc_load")
    connection.commit()
