"""Sends and records the writes and queries on one table."""

import csv
import itertools
import time
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

import numpy as np

from history import ClientError, History, Operation
from queries import Query, parse_result
from session import UNKNOWN_OUTCOME_CODES, Session
from tables import Region, Table, format_csv, format_meter, format_time
from writes import DELETE_THRESHOLD, Write

ACCUMULATE = "ON CONFLICT ({key}) DO UPDATE SET value = {table}.value + excluded.value"
CONFLICT_CLAUSES = {
    "insert": "",
    "insert missing": "ON CONFLICT DO NOTHING",
    "upsert": "ON CONFLICT ({key}) DO UPDATE SET value = excluded.value",
    "accumulate": ACCUMULATE,
    "accumulate in transaction": ACCUMULATE,
}
NAME_NUMBERS = itertools.count()


def create_name(prefix: str) -> str:
    return f"{prefix}_{next(NAME_NUMBERS)}"


@dataclass
class TableClient:
    table: Table
    session: Session
    history: History

    def run_write(self, write: Write) -> Operation:
        self.session.choose_coordinator()
        operation = Operation(self.table.name, write, time.monotonic())
        self.history.operations.append(operation)
        try:
            operation.result = self._send_write(write)
            operation.outcome = "refused" if write.kind == "rollback" else "succeeded"
        except ClientError as error:
            is_before_commit = write.kind in {"rollback", "replace", "accumulate in transaction"}
            if error.code in UNKNOWN_OUTCOME_CODES and (error.request == "COMMIT" or not is_before_commit):
                return operation
            operation.outcome = "duplicate key" if error.code == "23505" else "refused"
        operation.end = time.monotonic()
        return operation

    def run_query(self, query: Query) -> None:
        self.history.operations.append(self.session.retry(lambda: self._send_query(query)))

    def scan_table(self, kind: str = "scan") -> None:
        self.run_query(Query(kind, Region(range(self.table.meter_count), range(self.table.time_count))))

    def _send_write(self, write: Write) -> int | None:
        """Returns the reported row count."""
        name, execute = self.table.name, self.session.execute
        condition = write.region.format_condition(self.table)
        rows = write.region.list_rows(write.values)
        match write.kind:
            case "update":
                return execute(f"UPDATE {name} SET value = value + {write.increment} WHERE {condition}").rowcount
            case "delete":
                return execute(f"DELETE FROM {name} WHERE {condition}").rowcount
            case "delete by value":
                return execute(f"DELETE FROM {name} WHERE {condition} AND value > {DELETE_THRESHOLD}").rowcount
            case "copy":
                return self.session.copy_csv(name, format_csv(rows))
            case "load" | "load --replace" | "load --replace-range":
                path = self.session.cluster.directory / f"{create_name('load')}.csv"
                path.write_text(format_csv(rows))
                self.session.run_command(*write.kind.split(), str(path), "--table", name)
                return None
            case "rollback" | "replace":
                execute("BEGIN")
                execute(f"DELETE FROM {name} WHERE {condition}")
                row_count = self.session.copy_csv(name, format_csv(rows))
                execute("ROLLBACK" if write.kind == "rollback" else "COMMIT")
                return row_count
            case "accumulate in transaction":
                execute("BEGIN")
                row_count = sum(self._insert_rows(write.kind, part) for part in np.array_split(rows, 2))
                execute("COMMIT")
                return row_count
        return self._insert_rows(write.kind, rows)

    def _insert_rows(self, kind: str, rows: np.ndarray) -> int:
        values = ", ".join(repr((format_meter(row[0]), format_time(row[1]), row[2])) for row in rows.tolist())
        clause = CONFLICT_CLAUSES[kind].format(table=self.table.name, key=self.table.primary_key)
        return self.session.execute(f"INSERT INTO {self.table.name} VALUES {values} {clause}").rowcount

    def _send_query(self, query: Query) -> Operation:
        sql, session, name = query.format_sql(self.table), self.session, create_name("result")
        session.execute(f"SET min_fragment_rows = {query.min_fragment_rows}")
        path = session.cluster.directory / f"{name}.{'csv' if query.route == 'export csv' else 'parquet'}"
        start = time.monotonic()
        rows: Iterable[Sequence] | None = None
        match query.route:
            case "select":
                rows = session.fetch_rows(sql)
            case "export csv":
                session.run_command("export", str(path), "--query", sql)
                rows = list(csv.reader(path.read_text().splitlines()))[1:]
            case "export parquet and load":
                session.run_command("export", str(path), "--query", sql)
            case "insert select":
                session.execute(self.table.format_definition(name))
                session.execute(f"INSERT INTO {name} {sql}")
            case _:
                session.execute(f"CREATE TABLE {name} AS {sql}")
        end = time.monotonic()
        if query.route == "export parquet and load":
            session.execute(self.table.format_definition(name))
            session.run_command("load", str(path), "--table", name)
        if rows is None:
            rows = self._read_stored_result(query.route, name)
        path.unlink(missing_ok=True)
        return Operation(self.table.name, query, start, end, "succeeded", parse_result(rows))

    def _read_stored_result(self, route: str, name: str) -> list[tuple]:
        session = self.session
        if route == "insert select":
            self._repeat_keys(name)
        elif route.startswith("restore after"):
            session.execute(f"{route.removeprefix('restore after ')} {name}")
            session.choose_coordinator()
            session.execute(f"SELECT * FROM arimadb_restore_table('{name}', output_table => '{name}_restored')")
            session.execute(f"DROP TABLE IF EXISTS {name}")
            name += "_restored"
        rows = session.retry(lambda: session.fetch_rows(f"SELECT * FROM {name}"))
        session.retry(lambda: session.execute(f"DROP TABLE IF EXISTS {name}"))
        return rows

    def _repeat_keys(self, name: str) -> None:
        """Must leave the table unchanged, since only half of the inserted keys are new."""
        try:
            self.session.execute(
                f"INSERT INTO {name} SELECT CASE WHEN value > 20 THEN meter ELSE meter || '9' END, ts, 0 FROM {name}"
                f" WHERE (SELECT max(value) FROM {name}) > 20"
            )
        except ClientError as error:
            if error.code != "23505":
                raise
            if not self.session.fetch_rows(f"SELECT 1 FROM {name} WHERE value > 20 LIMIT 1"):
                self.history.violations.append(f"primary keys: 23505 for an INSERT of no rows into {name}")
