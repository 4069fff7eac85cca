"""Injects faults while the workload runs. Except for the kill of all nodes, the cluster must progress during each."""

import contextlib
import itertools
import random
import signal
import time
from collections.abc import Callable
from pathlib import Path

from cluster import Node, format_addresses, wait_until
from workload import Workload

# Exceeds the 6 s after which a silent worker counts as down.
MIN_FAULT_SECONDS = 8
# Before a fault, so that it meets commits and passes in progress.
MAX_DELAY_SECONDS = 0.08
DRIVEN_METRIC = "arimadb_searches_driven_total"


class FaultInjector:
    def __init__(self, workload: Workload) -> None:
        self._workload = workload
        self._cluster = workload.cluster
        self._random = random.Random(f"{workload.seed} faults")

    def upgrade_cluster(self, launcher: Path) -> None:
        """Kills the leader while the releases are mixed."""
        self._cluster.launcher = launcher
        for step, zone_index in enumerate(self._random.sample(range(3), 3)):
            zone = self._cluster.get_zone(zone_index)
            for node in zone:
                node.launcher = launcher
            self._inject_fault("upgrade", "zone", lambda: zone)
            if step == self._workload.seed % 2:
                self._inject_fault("kill", "leader", self._find_leader)

    def inject_faults(self) -> None:
        faults = [
            ("kill", "workers", self._choose_workers),
            ("pause", "workers", self._choose_workers),
            ("erase", "workers", self._choose_workers),
            (self._random.choice(["kill", "pause", "cut"]), "driver", self._find_driver),
            (self._random.choice(["kill", "pause", "mute"]), "leader", self._find_leader),
            (self._random.choice(["kill", "erase"]), "zone", self._find_leader_zone),
            (self._random.choice(["cut", "cut", "mute"]), "zone", self._find_leader_zone),
            ("remove", "driver", self._replace_driver),
            ("kill", "all", self._cluster.get_nodes),
        ]
        self._random.shuffle(faults)
        for fault in faults:
            self._inject_fault(*fault)

    def crash_cluster(self) -> None:
        """Kills all nodes, and erases the disks of two workers."""
        self._wait_for_replication()
        self._cluster.stop_nodes(self._cluster.get_nodes())
        for worker in self._choose_workers():
            self._cluster.erase_disk(worker)
        self._cluster.recover_nodes()

    def _inject_fault(self, action: str, target: str, choose_nodes: Callable[[], list[Node]]) -> None:
        cluster = self._cluster
        if action in {"erase", "upgrade"} or target in {"zone", "workers"}:
            self._wait_for_replication()
        cluster.network.max_delay_seconds = MAX_DELAY_SECONDS
        time.sleep(3)
        nodes = choose_nodes()
        start = time.monotonic()
        description = f"{start:.1f}: {action} {target} ({', '.join(node.name for node in nodes)})"
        print(description, flush=True)
        cluster.faulty_nodes = set(nodes)
        names = [name for name, client in self._workload.clients.items() if client.search_client.is_searching]
        description += f" during searches of {names}"
        self._apply_action(action, nodes)
        cluster.network.max_delay_seconds = 0
        if target != "all":
            probe = self._workload.clients["probe"]
            wait_until(probe.write_own_table, f"a write succeeds during {description}")
            description += f", write after {time.monotonic() - start:.1f} s"
            probe.search_own_table()
            description += f", search after {time.monotonic() - start:.1f} s"
            time.sleep(max(0, start + MIN_FAULT_SECONDS - time.monotonic()))
        cluster.recover_nodes()
        self._workload.history.faults.append(f"{description}, healthy after {time.monotonic() - start:.1f} s")

    def _apply_action(self, action: str, nodes: list[Node]) -> None:
        cluster = self._cluster
        names = {node.name for node in nodes}
        outgoing_links = set(itertools.product(names, {node.name for node in cluster.get_nodes()} - names))
        match action:
            case "pause":
                for node in nodes:
                    node.send_signal(signal.SIGSTOP)
            case "mute":
                cluster.network.cut_links = outgoing_links
            case "cut":
                cluster.network.cut_links = outgoing_links | {link[::-1] for link in outgoing_links}
            case "upgrade":
                cluster.stop_nodes(nodes, signal.SIGTERM)
            case "kill" | "erase":
                cluster.stop_nodes(nodes)
        if action == "erase":
            for node in nodes:
                cluster.erase_disk(node)

    def _choose_workers(self) -> list[Node]:
        return self._random.sample(self._cluster.workers, 2)

    def _find_leader(self) -> list[Node]:
        leaders: list[Node] = []

        def has_one_leader() -> bool:
            leaders[:] = [node for node in self._cluster.coordinators if node.get_metric("arimadb_leader")]
            return len(leaders) == 1

        wait_until(has_one_leader, "one coordinator is the leader")
        return leaders

    def _find_leader_zone(self) -> list[Node]:
        return self._cluster.get_zone(self._find_leader()[0].zone_index)

    def _find_driver(self) -> list[Node]:
        """Returns a coordinator that has just started a search."""
        counts = {node: node.get_metric(DRIVEN_METRIC) for node in self._cluster.coordinators}
        drivers: list[Node] = []

        def has_new_driver() -> bool:
            drivers.extend(node for node, count in counts.items() if node.get_metric(DRIVEN_METRIC) > count)
            return bool(drivers)

        wait_until(has_new_driver, "a coordinator starts a search")
        return drivers[:1]

    def _replace_driver(self) -> list[Node]:
        """The removed coordinator keeps running, so that it can still send the outcomes of its searches."""
        cluster, session = self._cluster, self._workload.session
        driver = self._find_driver()[0]
        successor = cluster.create_node("coordinator", driver.zone_index)
        coordinators = [successor if node is driver else node for node in cluster.coordinators]
        cluster.start_node(successor, coordinators)
        wait_until(lambda: successor.get_page("/metrics"), f"{successor.name} has started")
        # Nothing shows when its Raft server has started too.
        time.sleep(3)
        count = driver.get_metric(DRIVEN_METRIC)
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: driver.get_metric(DRIVEN_METRIC) > count, f"{driver.name} starts a search", 20)
        cluster.faulty_nodes = {driver}
        sql = "SELECT * FROM arimadb_set_coordinators('%s', raft_addresses => '%s')" % format_addresses(coordinators)
        session.retry(lambda: session.execute(sql))
        cluster.coordinators = coordinators
        return [driver]

    def _wait_for_replication(self) -> None:
        session = self._workload.session
        sql = "SELECT 1 FROM arimadb_replication WHERE under_replicated_block_count + misplaced_block_count > 0"
        wait_until(lambda: not session.retry(lambda: session.fetch_rows(sql)), "all blocks are replicated and placed")
