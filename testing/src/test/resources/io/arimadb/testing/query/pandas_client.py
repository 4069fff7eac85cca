"""Writes a data frame, reads it back, reflects its table and fits it. Connects by the PG* environment variables."""

import numpy
import pandas
import sqlalchemy

engine = sqlalchemy.create_engine("postgresql+psycopg2://")
frame = pandas.DataFrame(
    {
        "ts": pandas.date_range("2020-01-01", periods=300, freq="30min"),
        "value": numpy.random.default_rng(1).normal(size=300),
        "note": "it's 100%",
        "valid": True,
    }
)

frame[:5].to_sql("pandas_load", engine)
frame[:100].set_index("ts").to_sql("pandas_load", engine, if_exists="replace")
frame[100:].to_sql("pandas_load", engine, index=False, if_exists="append", method="multi")

pandas.testing.assert_frame_equal(pandas.read_sql("SELECT * FROM pandas_load ORDER BY ts", engine), frame, check_exact=True)
table = pandas.read_sql("pandas_load", engine).sort_values("ts", ignore_index=True)
pandas.testing.assert_frame_equal(table, frame, check_exact=True)

inspector = sqlalchemy.inspect(engine)
assert "pandas_load" in inspector.get_table_names()
assert "arima_fits" in inspector.get_view_names()

fits = pandas.read_sql(
    "SELECT * FROM arima_fit('pandas_load', 'value', %(orders)s)", engine, params={"orders": "(1..2,0,0)"}
)
assert [len(coefficients) for coefficients in fits.ar_params] == [1, 2], fits
forecast = pandas.read_sql("SELECT * FROM arima_forecast(%(id)s, 2)", engine, params={"id": int(fits.fit_id[0])})
print("first forecast:", forecast.time.dt.strftime("%Y-%m-%d %H:%M:%S")[0])
