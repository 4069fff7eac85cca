"""Uses psycopg 3's nested transactions, arrays, cursors and COPY. Connects by the PG* variables."""

import contextlib

import psycopg

with psycopg.connect(autocommit=True) as connection:
    connection.execute("CREATE TABLE psycopg_load (ts bigint, value double precision, note text)")

    def insert_row(key, note):
        connection.execute("INSERT INTO psycopg_load VALUES (%s, %s, %s)", (key, key / 2, note))

    def select_keys(condition="true", parameters=()):
        return [key for (key,) in connection.execute(f"SELECT ts FROM psycopg_load WHERE {condition} ORDER BY ts", parameters)]

    with connection.transaction():
        insert_row(1, "north")
        with contextlib.suppress(psycopg.errors.DivisionByZero), connection.transaction():
            insert_row(2, "lost")
            connection.execute("SELECT 1 / 0")
        with connection.transaction():
            insert_row(3, 'a "b", c')
    assert select_keys() == [1, 3]

    assert select_keys("note = ANY(%s)", (['a "b", c', "south"],)) == [3]
    assert select_keys("note <> ALL(%b)", (["north"],)) == [3]
    assert select_keys("note = ANY(%s)", ([],)) == []
    assert select_keys("ts = ANY(%s)", ([1, 2],)) == [1]

    with connection.cursor() as cursor:
        cursor.executemany("INSERT INTO psycopg_load VALUES (%s, %s, %s)", [(key, 0.5, None) for key in range(10, 20)])
        with cursor.copy("COPY psycopg_load FROM STDIN") as copy:
            copy.write_row((20, 1.5, "copied"))
    connection.isolation_level = psycopg.IsolationLevel.REPEATABLE_READ
    with connection.transaction(), connection.cursor("newest") as cursor:
        cursor.execute("SELECT ts FROM psycopg_load WHERE ts > %s ORDER BY ts DESC", (10,))
        assert cursor.fetchmany(2) == [(20,), (19,)]
    assert psycopg.types.TypeInfo.fetch(connection, "float8").array_oid == 1022
    assert psycopg.types.TypeInfo.fetch(connection, "hstore") is None
    connection.execute("DROP TABLE psycopg_load")
