"""Records what clients send to a local cluster and get back under faults, and checks it against docs/promises.md."""

import argparse
import contextlib
import pickle
import signal
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from checks import check_errors, check_search, check_table
from cluster import Cluster, install_commit
from corruptions import find_missed_corruptions
from faults import FaultInjector
from history import ClientError, History, Operation
from reference import repeat_searches
from tables import Table, create_tables
from workload import LATEST_VERSION, Workload


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--seed", type=int, default=1, help="fixes the rows, the requests and the faults")
    parser.add_argument("--commit", default="HEAD", help="the commit to check")
    parser.add_argument("--upgrade-from", default="fd542058", help="of the previous cluster version, or '' for none")
    parser.add_argument("--first-port", type=int, default=9400, help="the first of 150 free ports")
    parser.add_argument("--chunk-rows", type=int, default=4096, help="the cluster's chunk size")
    parser.add_argument("--long-rows", type=int, default=280000, help="the length of the longest series")
    parser.add_argument("--sequential-count", type=int, default=1, help="searches of each kind to fit sequentially")
    parser.add_argument("--output-directory", type=Path, help="a new directory for the logs and the history")
    return parser.parse_args()


def record_history(options: argparse.Namespace, launchers: dict[int, Path], tables: dict[str, Table]) -> History:
    generator = np.random.default_rng(options.seed)
    history = History({name: table.generate_state(generator) for name, table in tables.items()})
    directory = options.output_directory / "cluster"
    cluster = Cluster(directory, launchers[min(launchers)], options.first_port, 3, 6, options.chunk_rows)
    with contextlib.closing(cluster):
        cluster.recover_nodes()
        workload = Workload(cluster, tables, history, options.seed)
        injector = FaultInjector(workload)
        workload.load_tables()
        try:
            with contextlib.ExitStack() as stack:
                workload.start_clients()
                stack.callback(workload.stop_clients)
                if options.upgrade_from:
                    injector.upgrade_cluster(launchers[LATEST_VERSION])
                workload.raise_cluster_version()
                injector.inject_faults()
            injector.crash_cluster()
            workload.read_final_state()
        except (TimeoutError, ChildProcessError, ClientError) as error:
            history.violations.append(f"the run ended early: {error!r}")
    return history


def check_history(
    options: argparse.Namespace, launchers: dict[int, Path], tables: dict[str, Table], history: History, counts: Counter
) -> list[str]:
    search_states: dict[Operation, np.ndarray] = {}
    violations = history.violations + list(check_errors(history))
    for name in tables:
        violations += check_table(history, name, search_states)

    def run_reference(version: int, launcher: Path) -> None:
        directory = options.output_directory / f"reference-{version}"
        first_port = options.first_port + 80 + 30 * (LATEST_VERSION - version)
        with contextlib.closing(Cluster(directory, launcher, first_port, 1, 2, options.chunk_rows)) as cluster:
            repeat_searches(cluster, version, tables, search_states, options.sequential_count)

    print(f"{time.monotonic():.1f}: repeating the searches without faults", flush=True)
    with ThreadPoolExecutor() as executor:
        list(executor.map(run_reference, launchers.keys(), launchers.values()))
    for operation, state in search_states.items():
        violations += check_search(operation, state, counts)
    return violations or find_missed_corruptions(history, search_states, counts)


def print_summary(history: History, counts: Counter) -> None:
    for operation in history.operations:
        request = operation.request
        counts[f"{type(request).__name__}, {operation.outcome}"] += 1
        if operation.outcome == "succeeded":
            counts[f"  {type(request).__name__} {request.kind}"] += 1
            if hasattr(request, "route"):
                counts[f"  Query by {request.route}"] += 1
    counts.update(f"error {error.code}" for error in history.errors)
    print(*history.faults, *(f"{count:6} {name}" for name, count in sorted(counts.items())), sep="\n")


def main() -> int:
    options = parse_options()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    directory = (options.output_directory or Path(tempfile.mkdtemp(prefix="black-box-check-"))).resolve()
    options.output_directory = directory
    print(f"seed {options.seed}; the logs and the history are in {directory}", flush=True)
    commits = {LATEST_VERSION - 1: options.upgrade_from, LATEST_VERSION: options.commit}
    launchers = {key: install_commit(commit, directory / f"release-{key}") for key, commit in commits.items() if commit}
    tables = create_tables(options.long_rows)
    history = record_history(options, launchers, tables)
    counts: Counter = Counter()
    try:
        violations = check_history(options, launchers, tables, history, counts)
    finally:
        (directory / "history.pickle").write_bytes(pickle.dumps(history))
    print_summary(history, counts)
    print(*violations, "FAIL" if violations else "PASS", sep="\n")
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
