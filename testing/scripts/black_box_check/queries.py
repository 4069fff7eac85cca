"""The kinds of query, as SQL and as functions of a table's state."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass

import numpy as np

from tables import FEEDER_COUNT, TIMES_PER_DAY, Region, Table, parse_cell

TOTALS = "count(*) AS row_count, sum(value) AS total, max(value) AS peak"
SQL_BY_KIND = {
    "scan": "SELECT meter, ts, value FROM {table} WHERE {condition}",
    "latest": "SELECT DISTINCT ON (meter) meter, ts, value FROM {table} WHERE {condition} ORDER BY meter, ts DESC",
    "by meter": f"SELECT meter, {TOTALS} FROM {{table}} WHERE {{condition}} GROUP BY meter",
    "by day": f"SELECT date_trunc('day', ts) AS day, {TOTALS} FROM {{table}} WHERE {{condition}} GROUP BY 1",
    "join": f"SELECT feeder, {TOTALS} FROM {{table}} JOIN meters USING (meter) WHERE {{condition}} GROUP BY feeder",
    "view": f"SELECT feeder, {TOTALS} FROM feeder_readings WHERE {{condition}} GROUP BY feeder",
}


@dataclass(frozen=True)
class Query:
    kind: str
    region: Region
    # How the result reaches the client; see TableClient.
    route: str = "select"
    min_fragment_rows: int = 0

    def format_sql(self, table: Table) -> str:
        return SQL_BY_KIND[self.kind].format(table=table.name, condition=self.region.format_condition(table))

    def compute_result(self, state: np.ndarray) -> np.ndarray:
        rows = self.region.list_rows(self.region.select_values(state))
        meters, times, values = rows.T
        match self.kind:
            case "scan":
                return rows.ravel()
            case "latest":
                return rows[np.diff(meters, append=np.inf) > 0].ravel()
            case "by meter":
                keys = meters
            case "by day":
                keys = times - times % TIMES_PER_DAY
            case _:
                keys = meters % FEEDER_COUNT
        groups = ((key, values[keys == key]) for key in np.unique(keys))
        return np.array([(key, len(group), group.sum(), group.max()) for key, group in groups]).ravel()


def parse_result(rows: Iterable[Sequence]) -> np.ndarray:
    """Returns the cells of the sorted rows."""
    return np.array(sorted([parse_cell(cell) for cell in row] for row in rows)).ravel()
