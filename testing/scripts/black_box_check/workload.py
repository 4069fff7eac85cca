"""Chooses the requests of the concurrent clients.

Several clients write and query the table `shared`. Each other table has one client, which also fits it.
"""

import random
import threading
import time
import traceback
from collections.abc import Callable

import numpy as np

from cluster import PROGRESS_TIMEOUT, Cluster
from history import History, SearchResult
from queries import Query
from search_client import SearchClient
from searches import ARGUMENTS, Search
from session import Session
from table_client import TableClient
from tables import (
    FEEDER_COUNT,
    TAIL_LENGTH,
    Region,
    Table,
    compute_temperatures,
    format_csv,
    format_meter,
    format_time,
    list_rows,
    round_values,
)
from writes import Write

# The latest cluster version of the commit to check.
LATEST_VERSION = 3
SHARED_WRITE_WEIGHTS = {
    "insert": 8,
    "copy": 4,
    "insert missing": 8,
    "upsert": 10,
    "accumulate": 15,
    "accumulate in transaction": 10,
    "update": 15,
    "delete": 15,
    "delete by value": 5,
    "rollback": 4,
    "load": 3,
    "load --replace": 3,
}
SCAN_ROUTES = ["insert select", "restore after DROP TABLE", "restore after TRUNCATE", "restore after DELETE FROM"]


def load_table(session: Session, table: Table, state: np.ndarray, generator: np.random.Generator) -> None:
    session.execute(table.format_definition(table.name))
    for rows in np.array_split(generator.permutation(list_rows(state)), 3):
        session.copy_csv(table.name, format_csv(rows))


def load_weather(session: Session) -> None:
    temperatures = compute_temperatures(np.arange(13000)).tolist()
    lines = (f"{format_time(index)},{value}\n" for index, value in enumerate(temperatures))
    session.execute("CREATE TABLE weather (ts timestamp, temperature double precision)")
    session.copy_csv("weather", "ts,temperature\n" + "".join(lines))


class Client:
    def __init__(self, workload: "Workload", name: str, table: Table, avoids_faults: bool = True) -> None:
        seed = f"{workload.seed} {name}"
        self.name = name
        self.table = table
        self._workload = workload
        self._random = random.Random(seed)
        self._generator = np.random.default_rng(self._random.getrandbits(64))
        self._pending_kinds: list[str] = []
        session = Session(workload.cluster, seed, workload.history.errors, avoids_faults)
        self.table_client = TableClient(table, session, workload.history)
        self.search_client = SearchClient(table.name, session, workload.history, lambda: workload.cluster_versions)

    def write_shared_table(self) -> None:
        kind = self._random.choices(list(SHARED_WRITE_WEIGHTS), list(SHARED_WRITE_WEIGHTS.values()))[0]
        # Half of the writes contend for a few days, which span the boundary between two time partitions.
        times = range(650, 810) if self._random.random() < 0.5 else range(self.table.time_count)
        region = self._choose_region(times, 4 if kind in {"insert", "copy", "load"} else 100)
        self.table_client.run_write(self._create_write(kind, region))

    def query_shared_table(self) -> None:
        kind = self._random.choice(["scan", "scan", "latest", "by meter", "by day", "join", "view"])
        region = Region(range(self.table.meter_count), range(self.table.time_count))
        if self._random.random() < 0.4:
            region = Region(self._choose_range(region.meters, 16), self._choose_range(region.times, 1000, 500))
        routes = ["select"] * 8 + ["create table as"] * 3 + ["export csv"]
        if kind == "scan":
            routes += SCAN_ROUTES * 2 + ["export parquet and load"]
        self.table_client.run_query(Query(kind, region, self._random.choice(routes), self._random.choice([-1, 0, 0])))

    def write_own_table(self) -> bool:
        """Returns whether the write was acknowledged. A table without gaps gets none."""
        tail_start = self.table.time_count - TAIL_LENGTH
        kinds = ["update", "replace"] * 3 + ["append", "shorten"] + ["delete"] * 2 * self.table.has_gaps
        kinds += ["upsert", "upsert", "load --replace", "load --replace-range"] * bool(self.table.primary_key)
        kind = self._random.choice(kinds)
        region = self._choose_region(range(100, tail_start - 100), 30 if kind == "delete" else 300)
        split_time = tail_start + self._random.randrange(1, TAIL_LENGTH)
        if kind == "append":
            kind, region = "replace", Region(region.meters, range(tail_start, split_time + 1))
        elif kind == "shorten":
            kind, region = "delete", Region(region.meters, range(split_time, self.table.time_count))
        outcome = self.table_client.run_write(self._create_write(kind, region)).outcome
        if outcome == "unknown" or self._random.random() < 0.3:
            self.table_client.scan_table("by meter")
        return outcome == "succeeded"

    def search_own_table(self) -> None:
        if not self._pending_kinds:
            self._pending_kinds = list(ARGUMENTS[self.table.name])
            self._random.shuffle(self._pending_kinds)
        kind = self._pending_kinds.pop()
        time_to = self._random.choice([None, self.table.time_count - TAIL_LENGTH - 50])
        group = self._random.choice([None, "step", "origin", "time"])
        self.write_own_table()
        search = Search(kind, ARGUMENTS[self.table.name][kind], time_to, group)
        self.search_client.run_search(search, self.write_own_table)

    def _choose_region(self, times: range, max_time_count: int) -> Region:
        meters = self._choose_range(range(self.table.meter_count), self._random.choice([1, 2, 16]))
        return Region(meters, self._choose_range(times, max_time_count))

    def _choose_range(self, bounds: range, max_length: int, min_length: int = 2) -> range:
        length = min(self._random.randint(min(min_length, max_length), max_length), len(bounds))
        start = self._random.randint(bounds.start, bounds.stop - length)
        return range(start, start + length)

    def _create_write(self, kind: str, region: Region) -> Write:
        values = np.nan_to_num(region.select_values(self._workload.history.initial_states[self.table.name]), nan=20)
        noise = self._generator.normal(scale=0.5, size=values.shape)
        values = round_values(noise if kind.startswith("accumulate") else values + noise)
        return Write(kind, region, values, self._random.randint(1, 512) / 1024)


class Workload:
    def __init__(self, cluster: Cluster, tables: dict[str, Table], history: History, seed: int) -> None:
        self.cluster, self.tables, self.history, self.seed = cluster, tables, history, seed
        self.cluster_versions: set[int] = set()
        self.session = Session(cluster, f"{seed} administrator", history.errors)
        self.clients = {name: Client(self, name, table) for name, table in tables.items()}
        self._is_stopping = threading.Event()
        self._threads: list[threading.Thread] = []

    def load_tables(self) -> None:
        self.session.choose_coordinator()
        self.cluster_versions = {self.session.fetch_rows("SELECT cluster_version FROM arimadb_versions")[0][0]}
        load_weather(self.session)
        for name, state in self.history.initial_states.items():
            load_table(self.session, self.tables[name], state, np.random.default_rng(self.seed))
        rows = ", ".join(repr((format_meter(index), index % FEEDER_COUNT)) for index in range(20))
        sql = (
            "CREATE TABLE IF NOT EXISTS meters (meter text PRIMARY KEY, feeder integer);"
            f" INSERT INTO meters VALUES {rows} ON CONFLICT DO NOTHING;"
            " CREATE OR REPLACE VIEW feeder_readings AS SELECT * FROM shared JOIN meters USING (meter)"
        )
        self.session.retry(lambda: self.session.execute(sql))

    def raise_cluster_version(self) -> None:
        self.cluster_versions = self.cluster_versions | {LATEST_VERSION}
        self.session.retry(lambda: self.session.execute(f"SELECT arimadb_raise_cluster_version({LATEST_VERSION})"))
        self.cluster_versions = {LATEST_VERSION}

    def start_clients(self) -> None:
        for index in range(3):
            # The first writer and reader also use coordinators that are paused or cut off.
            writer, reader = (Client(self, f"{role} {index}", self.tables["shared"], index > 0) for role in "wr")
            self._start_thread(writer.name, writer.write_shared_table, 0.3)
            self._start_thread(reader.name, reader.query_shared_table, 0.8)
        for name in sorted(self.tables.keys() - {"shared", "probe"}):
            self._start_thread(name, self.clients[name].search_own_table, 1.5 if name == "long" else 3)

    def stop_clients(self) -> None:
        self._is_stopping.set()
        deadline = time.monotonic() + PROGRESS_TIMEOUT
        for thread in self._threads:
            thread.join(max(0, deadline - time.monotonic()))
            if thread.is_alive():
                self.history.violations.append(f"progress: client {thread.name} has not finished")

    def read_final_state(self) -> None:
        for client in self.clients.values():
            client.table_client.scan_table()
            client.search_client.check_named_model()
        for operation in self.history.operations:
            if isinstance(operation.result, SearchResult):
                sql = operation.request.format_output_queries(operation.result.source)["fits"]
                operation.result.final_fits = self.session.retry(lambda: self.session.fetch_records(sql))

    def _start_thread(self, name: str, send_request: Callable[[], None], interval: float) -> None:
        def run_client() -> None:
            while not self._is_stopping.wait(interval):
                try:
                    send_request()
                except Exception:
                    self.history.violations.append(f"client {name}: {traceback.format_exc(-3)}")

        self._threads.append(threading.Thread(target=run_client, name=name, daemon=True))
        self._threads[-1].start()
