"""Uses SQLAlchemy 2 and pandas through the driver that the first argument names. Connects by the PG* variables."""

import sys

import pandas
import sqlalchemy
from sqlalchemy import orm

engine = sqlalchemy.create_engine(f"postgresql+{sys.argv[1]}://")
frame = pandas.DataFrame(
    {
        "ts": pandas.date_range("2020-01-01", periods=200, freq="30min", tz="UTC", unit="us"),
        "Load MW": [index * 7919 % 400 / 8 for index in range(200)],
        "note": "it's 100%",
        "valid": True,
    }
)

frame[:5].to_sql("alchemy_load", engine)
frame[:100].set_index("ts").to_sql("alchemy_load", engine, if_exists="replace")
frame[100:].to_sql("alchemy_load", engine, index=False, if_exists="append")
stored = pandas.read_sql_table("alchemy_load", engine).sort_values("ts", ignore_index=True)
pandas.testing.assert_frame_equal(stored, frame, check_exact=True)

inspector = sqlalchemy.inspect(engine)
assert "alchemy_load" in inspector.get_table_names()
assert "arima_fits" in inspector.get_view_names()
assert "public" in inspector.get_schema_names()
assert inspector.get_indexes("alchemy_load") == []
metadata = sqlalchemy.MetaData()
metadata.reflect(engine, only=["alchemy_load", "arima_fits"], views=True)
table = metadata.tables["alchemy_load"]
assert [(column.name, str(column.type), column.nullable) for column in table.columns] == [
    ("ts", "TIMESTAMP", False),
    ("Load MW", "DOUBLE PRECISION", True),
    ("note", "TEXT", True),
    ("valid", "BOOLEAN", True),
]
assert isinstance(metadata.tables["arima_fits"].c.ar_params.type, sqlalchemy.ARRAY)

count_rows = sqlalchemy.select(sqlalchemy.func.count()).select_from(table)
with orm.Session(engine) as session, session.begin():
    savepoint = session.begin_nested()
    session.execute(table.delete())
    assert session.scalar(count_rows) == 0
    savepoint.rollback()
    assert session.scalar(count_rows) == 200
with engine.connect().execution_options(isolation_level="REPEATABLE READ") as connection:
    assert connection.get_isolation_level() == "REPEATABLE READ"
    assert connection.scalar(count_rows.where(table.c.note.in_(["a", "it's 100%"]))) == 200

query = sqlalchemy.text("SELECT * FROM arima_fit('alchemy_load', 'Load MW', :orders) ORDER BY p")
fits = pandas.read_sql(query, engine, params={"orders": "(1..2,0,0)"})
assert [len(coefficients) for coefficients in fits.ar_params] == [1, 2], fits
table.drop(engine)
