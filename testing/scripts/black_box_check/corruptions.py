"""Shows that the checks can fail, by corrupting copies of a correct history."""

import copy
import dataclasses
import math
from collections import Counter
from collections.abc import Callable, Iterator

import numpy as np

from checks import check_search, check_table
from history import History, Operation, SearchResult
from queries import Query
from tables import Region
from writes import Write


def find_missed_corruptions(history: History, search_states: dict[Operation, np.ndarray], counts: Counter) -> list[str]:
    is_detected = dict(corrupt_table(history)) | dict(corrupt_search(search_states))
    counts["corruptions detected"] = sum(is_detected.values())
    return [f"the checks missed a corruption: {name}" for name in is_detected if not is_detected[name]]


def corrupt_table(history: History) -> Iterator[tuple[str, bool]]:
    operations = [operation for operation in history.operations if operation.table_name == "probe"]
    scan = next(operation for operation in reversed(operations) if isinstance(operation.request, Query))
    writes = [item for item in operations if isinstance(item.request, Write) and item.outcome == "succeeded"]
    update = next(operation for operation in reversed(writes) if operation.request.kind != "delete")
    changes = {
        "a lost row": (scan, {"result": scan.result[3:]}),
        "a repeated row": (scan, {"result": np.concatenate([scan.result[:3], scan.result])}),
        "a stale read": (scan, {"result": scan.request.compute_result(history.initial_states["probe"])}),
        "a refused write that took effect": (update, {"outcome": "refused"}),
        "a wrong row count": (update, {"result": update.result + 1}),
        "a read of a later write": (update, {"start": scan.end + 1, "end": scan.end + 2}),
    }
    for name, (target, fields) in changes.items():
        corrupt = [dataclasses.replace(item, **fields) if item is target else item for item in operations]
        yield name, any(check_table(History(history.initial_states, corrupt), "probe", {}))
    # Before all other operations, the table has a row at its first time, and none at its last.
    time_count = history.initial_states["probe"].shape[1]
    time_indexes = {"insert": time_count - 1, "rollback": 0, "accumulate in transaction": 0, "load --replace": 0}
    for kind, time_index in time_indexes.items():
        write = Write(kind, Region(range(1), range(time_index, time_index + 1)), np.zeros((1, 1)), 0)
        corrupt = [Operation("probe", write, -2, -1, "duplicate key"), *operations]
        yield f"a false 23505 of {kind}", any(check_table(History(history.initial_states, corrupt), "probe", {}))


def corrupt_search(search_states: dict[Operation, np.ndarray]) -> Iterator[tuple[str, bool]]:
    operation = next(item for item in search_states if item.table_name == "probe" and item.result.sequential_fits)
    state = search_states[operation]

    def detect_change(change: Callable[[SearchResult, dict], object], expected_text: str) -> bool:
        result = copy.deepcopy(operation.result)
        change(result, next(fit for fit in result.outputs["fits"] if fit["rank"] == 1))
        violations = check_search(dataclasses.replace(operation, result=result), state, Counter())
        return any(expected_text in violation for violation in violations)

    def shift_mean(_: SearchResult, fit: dict) -> None:
        fit["mean"] *= 1 + 3e-6

    repeated_chunk = {"chunks_merged": 3, "chunk_count": 2, "rows_merged": 9, "row_count": 9, "gap_count": 0}
    changes = {
        "a changed last bit": (lambda _, fit: fit.update(mean=math.nextafter(fit["mean"], 0)), "P6"),
        "a coefficient off the sequential fit": (shift_mean, "sequentially"),
        "a coefficient off the minimum": (shift_mean, "its minimum"),
        "a chunk counted twice": (lambda result, _: result.passes.append(repeated_chunk), "P2"),
        "a partial model": (lambda result, fit: result.polled_fits.insert(0, fit | {"status": "running"}), "partial"),
        "a lost model": (lambda result, _: result.final_fits.pop(), "final crash"),
        "a second search": (lambda result, _: result.submitted_ids.add(-1), "request_id"),
        "a wrong forecast": (lambda result, _: result.outputs["forecast"][0].update(forecast=20.0), "forecasts:"),
    }
    for name, (change, expected_text) in changes.items():
        yield name, detect_change(change, expected_text)
    leaked_state = state.copy()
    leaked_state[0, 50] += 1
    yield "a leaked write", any(check_search(operation, leaked_state, Counter()))
