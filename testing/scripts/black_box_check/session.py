"""A client's connections to the coordinators, by SQL and by the command line."""

import io
import random
import select
import subprocess
from collections.abc import Callable
from typing import TypeVar

import psycopg2
import psycopg2.extensions

from cluster import PASSWORD, Cluster, Node, create_environment, wait_until
from history import ClientError

Result = TypeVar("Result")
RETRYABLE_CODES = {"connection", "40001", "40003", "53000", "57P03"}
UNKNOWN_OUTCOME_CODES = {"connection", "40003"}


class Session:
    def __init__(self, cluster: Cluster, seed: str, errors: list[ClientError], avoids_faults: bool = True) -> None:
        self.cluster = cluster
        self._random = random.Random(seed)
        self._errors = errors
        self._avoids_faults = avoids_faults
        self._connections: dict[Node, psycopg2.extensions.connection] = {}
        self._coordinator = cluster.coordinators[0]

    def choose_coordinator(self) -> None:
        """Connects to a random coordinator, which then serves the following statements."""
        wait_until(self._try_connect, "a coordinator accepts a connection")

    def execute(self, sql: str) -> psycopg2.extensions.cursor:
        return self._use_cursor(sql, lambda cursor: cursor.execute(sql))

    def fetch_rows(self, sql: str) -> list[tuple]:
        return self.execute(sql).fetchall()

    def fetch_records(self, sql: str) -> list[dict]:
        cursor = self.execute(sql)
        return [dict(zip((column.name for column in cursor.description), row)) for row in cursor]

    def copy_csv(self, table_name: str, text: str) -> int:
        sql = f"COPY {table_name} FROM STDIN (FORMAT csv, HEADER)"
        return self._use_cursor(sql, lambda cursor: cursor.copy_expert(sql, io.StringIO(text))).rowcount

    def run_command(self, command: str, *arguments: str) -> str:
        """Runs the command line of the coordinator's own release, and returns its standard output."""
        node = self._coordinator
        process = subprocess.run(
            [node.launcher, command, "--host", f"127.0.0.1:{node.sql_port}", *arguments],
            env=create_environment(512),
            capture_output=True,
            text=True,
        )
        if process.returncode == 0:
            return process.stdout
        if "It is unknown whether" in process.stderr:
            code = "40003"
        else:
            code = "23505" if "duplicate key" in process.stderr else "command"
        raise self._record_error(code, process.stderr.strip(), " ".join([command, *arguments]))

    def retry(self, action: Callable[[], Result]) -> Result:
        """Repeats `action` on random coordinators until it returns."""
        results: list[Result] = []

        def try_action() -> bool:
            self.choose_coordinator()
            try:
                results.append(action())
            except ClientError as error:
                if error.code not in RETRYABLE_CODES | {"command"}:
                    raise
            return bool(results)

        wait_until(try_action, "a repeated request succeeds")
        return results[0]

    def _try_connect(self) -> bool:
        excluded_nodes = self.cluster.faulty_nodes if self._avoids_faults else set()
        nodes = [node for node in self.cluster.coordinators if node not in excluded_nodes]
        node = self._coordinator = self._random.choice(nodes or self.cluster.coordinators)
        connection = self._connections.get(node)
        # An idle socket is readable only if the server has closed it.
        if not connection or connection.closed or select.select([connection], [], [], 0)[0]:
            try:
                connection = psycopg2.connect(
                    host="127.0.0.1",
                    port=node.sql_port,
                    user="arimadb",
                    password=PASSWORD,
                    dbname="arimadb",
                    connect_timeout=5,
                )
            except psycopg2.OperationalError:
                return False
            connection.autocommit = True
            self._connections[node] = connection
        return True

    def _use_cursor(
        self, sql: str, action: Callable[[psycopg2.extensions.cursor], object]
    ) -> psycopg2.extensions.cursor:
        connection = self._connections[self._coordinator]
        try:
            cursor = connection.cursor()
            action(cursor)
            return cursor
        except psycopg2.Error as error:
            if connection.get_transaction_status() != psycopg2.extensions.TRANSACTION_STATUS_IDLE:
                connection.close()
            raise self._record_error(error.pgcode or "connection", str(error).strip(), sql) from None

    def _record_error(self, code: str, message: str, request: str) -> ClientError:
        self._errors.append(ClientError(code, message, request[:300]))
        return ClientError(code, message, request[:300])
