"""The tables of the workload.

The model of a table is its state: a matrix with a row for each meter and a column for each half hour, which is NaN
where the table has no row. Values are multiples of 1/1024, so their sums are exact in any order.
"""

import functools
from dataclasses import dataclass
from datetime import datetime, timedelta

import numpy as np

FIRST_TIME = datetime(2020, 1, 1)
INTERVAL = timedelta(minutes=30)
TIMES_PER_DAY = 48
FEEDER_COUNT = 5
# The last times of a table, which writes append and delete.
TAIL_LENGTH = 200


@dataclass(frozen=True)
class Table:
    name: str
    meter_count: int
    time_count: int
    primary_key: str
    has_gaps: bool = False

    def format_definition(self, name: str) -> str:
        key = f", PRIMARY KEY ({self.primary_key})" if self.primary_key else ""
        return f"CREATE TABLE {name} (meter text, ts timestamp, value double precision{key})"

    def generate_state(self, generator: np.random.Generator) -> np.ndarray:
        """Returns ARMA(1,1) series with a daily cycle and an effect of the temperature."""
        times = np.arange(self.time_count)
        weights = np.convolve(generator.uniform(0.4, 0.8) ** np.arange(100), [1, generator.uniform(0.2, 0.5)])
        noise = generator.normal(size=(self.meter_count, self.time_count + 100))
        state = np.array([np.convolve(series, weights, "valid") for series in noise])
        state += 20 + 0.5 * np.sin(2 * np.pi * times / TIMES_PER_DAY) + 0.2 * compute_temperatures(times)
        if self.has_gaps:
            state[:, 100:][generator.random(state[:, 100:].shape) < 0.02] = np.nan
        state[:, -TAIL_LENGTH:] = np.nan
        return round_values(state)


def create_tables(long_row_count: int) -> dict[str, Table]:
    tables = [
        Table("shared", 16, 1400, "meter, ts", has_gaps=True),
        Table("probe", 1, 1000, ""),
        Table("short", 1, 3000, "ts"),
        Table("gappy", 1, 12000, "", has_gaps=True),
        Table("long", 1, long_row_count, ""),
        Table("fleet", 12, 1700, "meter, ts"),
        Table("gappy_fleet", 8, 1700, "meter, ts", has_gaps=True),
    ]
    return {table.name: table for table in tables}


def compute_temperatures(times: np.ndarray) -> np.ndarray:
    return round_values(np.sin(times / 17) + np.sin(times.astype(float) ** 2))


def round_values(values: np.ndarray) -> np.ndarray:
    return np.round(values * 1024) / 1024


@functools.cache
def format_meter(meter_index: float) -> str:
    return f"M-{int(meter_index):02d}"


@functools.cache
def format_time(time_index: float) -> str:
    return str(FIRST_TIME + INTERVAL * int(time_index))


def list_rows(values: np.ndarray, first_meter: int = 0, first_time: int = 0) -> np.ndarray:
    """Returns the rows (meter index, time index, value) of a part of a state."""
    meters, times = np.nonzero(~np.isnan(values))
    return np.column_stack([meters + first_meter, times + first_time, values[meters, times]])


def format_csv(rows: np.ndarray) -> str:
    lines = (f"{format_meter(meter)},{format_time(time)},{value!r}\n" for meter, time, value in rows.tolist())
    return "meter,ts,value\n" + "".join(lines)


def parse_cell(cell: object) -> float:
    """Returns a meter or a time as its index."""
    if isinstance(cell, str) and ":" in cell:
        cell = datetime.fromisoformat(cell)
    if isinstance(cell, datetime):
        return (cell - FIRST_TIME) / INTERVAL
    return float(cell.removeprefix("M-") if isinstance(cell, str) else cell)


@dataclass(frozen=True)
class Region:
    """Consecutive meters and times."""

    meters: range
    times: range

    def select_values(self, state: np.ndarray) -> np.ndarray:
        return state[self.meters.start : self.meters.stop, self.times.start : self.times.stop]

    def list_rows(self, values: np.ndarray) -> np.ndarray:
        return list_rows(values, self.meters.start, self.times.start)

    def format_condition(self, table: Table) -> str:
        condition = f"ts BETWEEN '{format_time(self.times[0])}' AND '{format_time(self.times[-1])}'"
        if len(self.meters) < table.meter_count:
            condition += f" AND meter IN ({', '.join(repr(format_meter(meter)) for meter in self.meters)})"
        return condition
