"""Finds a serial order of one table's operations that respects real time and explains every result."""

import heapq
import itertools
import zlib
from collections.abc import Iterator
from dataclasses import dataclass, replace

import numpy as np

from history import Operation
from queries import Query
from searches import Search
from writes import SNAPSHOT_KINDS, Write

# The search backtracks over this many operations before it assumes that a write with an unknown outcome took effect.
UNKNOWN_WRITE_COST = 12
MAX_STEPS_WITHOUT_PROGRESS = 5000


class NotLinearizableError(Exception):
    pass


@dataclass(frozen=True)
class Prefix:
    """The beginning of a serial order."""

    state: np.ndarray
    # In the order of their starts.
    remaining: tuple[Operation, ...]
    unknown_writes: tuple[Operation, ...]
    # The values that each remaining write of SNAPSHOT_KINDS may have read in its region.
    snapshots: frozenset[tuple[Operation, bytes]] = frozenset()
    search_states: tuple[tuple[Operation, np.ndarray], ...] = ()

    def list_candidates(self) -> list[Operation]:
        """Returns the operations that started before any remaining one ended."""
        deadline = min((operation.end for operation in self.remaining), default=0)
        return [
            operation
            for operations in (self.remaining, self.unknown_writes)
            for operation in itertools.takewhile(lambda operation: operation.start <= deadline, operations)
        ]

    def append_operation(self, operation: Operation, state: np.ndarray) -> "Prefix":
        return Prefix(
            state,
            tuple(other for other in self.remaining if other is not operation),
            tuple(other for other in self.unknown_writes if other is not operation),
            frozenset(snapshot for snapshot in self.snapshots if snapshot[0] is not operation),
            self.search_states + ((operation, state),) * isinstance(operation.request, Search),
        )

    def append_matching_reads(self) -> "Prefix":
        """A read changes nothing, so its earliest possible position excludes no order."""
        prefix, tested = self, set()
        while reads := [item for item in prefix.list_candidates() if is_read(item) and item not in tested]:
            tested.update(reads)
            for read in reads:
                if is_explained(read, self.state, self.list_snapshots(read)):
                    prefix = prefix.append_operation(read, self.state)
        snapshots = {
            (operation, operation.request.region.select_values(self.state).tobytes())
            for operation in prefix.list_candidates()
            if operation.request.kind in SNAPSHOT_KINDS
        }
        return replace(prefix, snapshots=prefix.snapshots | snapshots)

    def list_snapshots(self, operation: Operation) -> list[np.ndarray]:
        return [np.frombuffer(values) for owner, values in self.snapshots if owner is operation]

    def append_write(self, operation: Operation) -> Iterator["Prefix"]:
        for snapshot in self.list_snapshots(operation) or [None]:
            effect = operation.request.apply_to(self.state, snapshot)
            if effect and operation.result in {None, effect[1]}:
                yield self.append_operation(operation, effect[0]).append_matching_reads()


def linearize_operations(initial_state: np.ndarray, operations: list[Operation]) -> dict[Operation, np.ndarray]:
    """Returns the state at each search. A refused write must have no effect."""
    ordered = sorted(operations, key=lambda operation: operation.start)
    longest = Prefix(
        initial_state,
        tuple(operation for operation in ordered if operation.outcome in {"succeeded", "duplicate key"}),
        tuple(operation for operation in ordered if operation.outcome == "unknown"),
    ).append_matching_reads()
    queue: list[tuple[int, int, Prefix, Operation]] = []
    sequence_numbers = itertools.count()

    def enqueue_writes(prefix: Prefix) -> None:
        writes = [operation for operation in prefix.list_candidates() if not is_read(operation)]
        for write in sorted(writes, key=lambda operation: -operation.end):
            unknown_count = len(prefix.unknown_writes) - (write.outcome == "unknown")
            cost = len(prefix.remaining) - UNKNOWN_WRITE_COST * unknown_count
            heapq.heappush(queue, (cost, -next(sequence_numbers), prefix, write))

    enqueue_writes(longest)
    visited, stalled_step_count = set(), 0
    while longest.remaining and queue and stalled_step_count < MAX_STEPS_WITHOUT_PROGRESS:
        *_, parent, write = heapq.heappop(queue)
        for prefix in parent.append_write(write):
            key = hash((prefix.remaining, prefix.unknown_writes, prefix.snapshots, zlib.crc32(prefix.state)))
            if key not in visited:
                visited.add(key)
                enqueue_writes(prefix)
                stalled_step_count += 1
                if len(prefix.remaining) < len(longest.remaining):
                    longest, stalled_step_count = prefix, 0
    if longest.remaining:
        candidates = "".join(f"\n  {operation}" for operation in longest.list_candidates())
        raise NotLinearizableError(f"no serial order continues with one of these operations:{candidates}")
    return dict(longest.search_states)


def is_read(operation: Operation) -> bool:
    return not isinstance(operation.request, Write) or operation.outcome == "duplicate key"


def is_explained(read: Operation, state: np.ndarray, snapshots: list[np.ndarray]) -> bool:
    """Accepts every search, whose result is checked later."""
    if isinstance(read.request, Query):
        return np.array_equal(read.request.compute_result(state), read.result)
    if isinstance(read.request, Search) or read.request.has_duplicate_key(state):
        return True
    return any(read.request.meets_concurrent_insert(state, snapshot) for snapshot in snapshots)
