"""Starts and stops the processes of a local cluster."""

import contextlib
import os
import shutil
import signal
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path

from network import Network

REPOSITORY = Path(__file__).resolve().parents[3]
PASSWORD = "black-box-check"
# The time that docs/promises.md allows for progress after faults.
PROGRESS_TIMEOUT = 240
PORTS_PER_NODE = 7


def install_commit(commit: str, directory: Path) -> Path:
    """Builds `commit`, and returns the launcher of an installation in `directory`."""
    library = subprocess.check_output([REPOSITORY / "bin/build-commit", commit], text=True).strip()
    directory.mkdir(parents=True)
    scripts = subprocess.check_output(["git", "archive", commit, "bin"], cwd=REPOSITORY)
    subprocess.run(["tar", "-x", "-C", directory], input=scripts, check=True)
    (directory / "lib").symlink_to(library)
    return directory / "bin/arimadb"


def wait_until(condition: Callable[[], object], description: str, timeout: float = PROGRESS_TIMEOUT) -> None:
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"no progress within {timeout} s: {description}")
        time.sleep(0.2)


@dataclass(eq=False)
class Node:
    name: str
    role: str
    zone_index: int
    launcher: Path
    first_port: int
    process: subprocess.Popen | None = None

    def __post_init__(self) -> None:
        ports = range(self.first_port, self.first_port + PORTS_PER_NODE)
        self.sql_port, self.http_port, self.bulk_port = ports[:3]
        self.rpc_port, self.rpc_proxy_port, self.raft_port, self.raft_proxy_port = ports[3:]

    def send_signal(self, number: signal.Signals) -> None:
        """Includes a coordinator's query processes, except for SIGTERM."""
        if self.process and self.process.poll() is None:
            (os.kill if number == signal.SIGTERM else os.killpg)(self.process.pid, number)

    def get_page(self, path: str) -> str:
        """Returns an empty string unless the status is 200."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with contextlib.suppress(OSError), opener.open(f"http://127.0.0.1:{self.http_port}{path}", timeout=5) as reply:
            return reply.read().decode()
        return ""

    def get_metric(self, name: str) -> float:
        lines = self.get_page("/metrics").splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.startswith((name + " ", name + "{")))


class Cluster:
    """Each zone has one coordinator. All traffic between nodes passes through `network`."""

    def __init__(
        self, directory: Path, launcher: Path, first_port: int, zone_count: int, worker_count: int, chunk_rows: int
    ) -> None:
        self.directory = directory
        self.launcher = launcher
        self.chunk_rows = chunk_rows
        self.faulty_nodes: set[Node] = set()
        self._first_port = first_port
        self._nodes: list[Node] = []
        self.network = Network(self._get_process_ids)
        directory.mkdir(parents=True)
        (directory / "password").write_text(PASSWORD)
        self.coordinators = [self.create_node("coordinator", index) for index in range(zone_count)]
        self.workers = [self.create_node("worker", index % zone_count) for index in range(worker_count)]

    def create_node(self, role: str, zone_index: int) -> Node:
        index = len(self._nodes)
        node = Node(f"{role}-{index}", role, zone_index, self.launcher, self._first_port + PORTS_PER_NODE * index)
        self.network.add_proxy(node.name, node.rpc_proxy_port, node.rpc_port)
        self.network.add_proxy(node.name, node.raft_proxy_port, node.raft_port)
        self._nodes.append(node)
        return node

    def get_nodes(self) -> list[Node]:
        return self.coordinators + self.workers

    def get_zone(self, zone_index: int) -> list[Node]:
        return [node for node in self.get_nodes() if node.zone_index == zone_index]

    def start_node(self, node: Node, coordinators: list[Node] | None = None) -> None:
        rpc_addresses, raft_addresses = format_addresses(coordinators or self.coordinators)
        options = {
            "data-dir": self.directory / node.name,
            "coordinators": rpc_addresses,
            "rpc-port": node.rpc_port,
            "http-port": node.http_port,
        }
        if node.role == "coordinator":
            options |= {
                "index": node.zone_index,
                "port": node.sql_port,
                "raft-port": node.raft_port,
                "raft-addresses": raft_addresses,
                "password-file": self.directory / "password",
                "replication-factor": min(3, len(self.workers)),
                "chunk-rows": self.chunk_rows,
            }
        else:
            options |= {
                "advertise": f"127.0.0.1:{node.rpc_proxy_port}",
                "bulk-port": node.bulk_port,
                "zone": f"zone-{node.zone_index}",
                "segments": 2,
                "memory-budget": "128M",
                "disk-budget": "4G",
            }
        arguments = [word for name, value in options.items() for word in (f"--{name}", str(value))]
        with open(self.directory / f"{node.name}.log", "ab") as log:
            node.process = subprocess.Popen(
                [node.launcher, node.role, *arguments],
                env=create_environment(768 if node.role == "coordinator" else 512),
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    def stop_nodes(self, nodes: Iterable[Node], number: signal.Signals = signal.SIGKILL) -> None:
        running_nodes = [node for node in nodes if node.process]
        for node in running_nodes:
            node.send_signal(number)
        for node in running_nodes:
            node.process.wait()
            node.process = None

    def erase_disk(self, node: Node) -> None:
        shutil.rmtree(self.directory / node.name)

    def recover_nodes(self) -> None:
        """Ends all faults, and waits until every node is healthy."""
        self.network.cut_links = set()
        for node in self.get_nodes():
            node.send_signal(signal.SIGCONT)
            if not node.process:
                self.start_node(node)
        for node in self.get_nodes():
            wait_until(lambda: node.process.poll() is not None or node.get_page("/health"), f"{node.name} is healthy")
            if node.process.poll() is not None:
                raise ChildProcessError(f"{node.name} exited with status {node.process.returncode}")
        self.faulty_nodes = set()

    def close(self) -> None:
        """Keeps the logs."""
        self.stop_nodes(self._nodes)
        for node in self._nodes:
            shutil.rmtree(self.directory / node.name, ignore_errors=True)

    def _get_process_ids(self) -> dict[str, int]:
        return {node.name: process.pid for node in self._nodes if (process := node.process)}


def format_addresses(coordinators: list[Node]) -> tuple[str, str]:
    """Returns the values of --coordinators and --raft-addresses."""
    return (
        ",".join(f"127.0.0.1:{node.rpc_proxy_port}" for node in coordinators),
        ",".join(f"127.0.0.1:{node.raft_proxy_port}" for node in coordinators),
    )


def create_environment(heap_mebibytes: int) -> dict[str, str]:
    environment = {name: value for name, value in os.environ.items() if not name.startswith("PG")}
    java_options = f"-Xmx{heap_mebibytes}m -Xms64m -XX:ActiveProcessorCount=2"
    return environment | {"ARIMADB_JAVA_OPTIONS": java_options, "PGPASSWORD": PASSWORD}
